# Bug 71: a node whose disk was not mounted filled the parent file system

**Found by** a model tester, in an earlier review: `earlier/stress_unmounted_disk_is_refilled_on_parent`.

**Cause.** Every start created an absent `data_dir`.

**Fix.** A node that the catalog knows exits if the parent of `data_dir` is absent, or is empty and not the root of a file system.
The refused submission refused every absent `data_dir`, which breaks scripts that wipe a disk by removing it.

**Test.** `registered_node_creates_no_directory_below_an_unused_mount_point` failed before. The script passes.

**Second fix.** A registered node also exits if `data_dir` has no `identity`, and `/etc/fstab` lists a mount point at or above it on which nothing is
mounted. `absent_mount_of_fstab_is_found_beside_stray_files_and_at_data_dir` covers the decision; no real `/etc/fstab` was changed to try it.

**Cost.** In both cases a new node listens only once it has a cluster map. An obsolete entry in `/etc/fstab` stops a node that gets a new disk.

**Third fix.** For a disk that is mounted in another way, a mount point with stray files, or one that is `data_dir` itself, is the same on the machine as a
directory that an operator has emptied. So from level 5 on, a node's registration has its mount point. A node exits instead of registering a new disk on the file system below it.
`node_exits_if_nothing_is_mounted_at_its_registered_mount_point` replaces the expected failure, which mounted nothing and so described an emptied disk.
A cluster with a real tmpfs at `data_dir` showed the bug before the fix, and not after it, also when the node started during an outage of the catalog.

**Its cost.** An optional field in the cluster map, so each node registers once more after `upgrade finalize`. The refused node leaves its empty store, which the mount hides.
A Btrfs subvolume counts as a mount. A disk that is already unmounted at the upgrade is not detected.
