# Bug 229: a node did not start on a file system that an error had made read-only

**Found by** a model, from a lead: on ext4 after `mount -o remount,abort` the node exited with "Read-only file system". After a
plain `remount,ro` it started and served reads.

**Cause.** The start ended at the first directory sync that gave `EROFS`.

**Fix.** It goes on. The first load of a group then fails the disk, which still serves reads.

**Test.** `read_only_file_system_opens_as_a_failed_disk_and_serves_reads` fails without the fix. On the aborted ext4, objects that
need the node are readable again.
