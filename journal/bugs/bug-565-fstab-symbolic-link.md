# Bug 565: the check of `/etc/fstab` missed a mount point behind a symbolic link

**Found by** a model tester that read the code.

**Cause.** The resolved `data_dir` was compared with unresolved mount points ([bug 71](bug-071-unmounted-disk.md)).

**Fix.** Each listed mount point that is not in use is resolved.

**Test.** `absent_mount_is_found_if_fstab_names_a_symbolic_link` failed before. No real `/etc/fstab` was changed.
