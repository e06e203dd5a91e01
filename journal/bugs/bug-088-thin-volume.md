# Bug 88: a node on an exhausted thin volume reported a healthy disk

**Found by** a model tester: `reports/enospc_with_free_blocks_reported_healthy`. Every PUT failed under "Writes: accepted".

**Cause.** `Full` depended only on `statvfs`.

**Fix.** After `ENOSPC` or `EDQUOT` the node reports `Full` and no free bytes, until it can write and sync a new file of up to 16
MiB. It tries that every second while `statvfs` shows the space.

**Test.** `write_without_space_makes_the_disk_full_despite_its_free_blocks` failed before. The script passes.
