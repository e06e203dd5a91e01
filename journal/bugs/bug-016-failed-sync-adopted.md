# Bug 16: a restart adopted records whose sync had failed

**Found by** a model tester, from a caveat in the documentation: `known/failed_sync_adopted_after_restart`. On bindfs, 4 to 22 of 80
objects were lost after `full_redundancy`, a remount and the loss of two operators.

**Cause.** After a failed sync the page cache keeps the bytes as clean. The next process synced again, which wrote nothing, and read them.

**Fix.** A scan writes the bytes that it has verified again in place, and syncs them, for each record beyond the index's tail.
A failure fails the disk. Dropping the cache would not reach the file system below a FUSE mount. Names had the same mistake: a
restarted node now appends to no empty extent, and creates an empty group directory anew.

**Test.** `record_that_counts_as_stored_after_a_failed_sync_survives_a_power_loss` failed before. The script passes.

**Cost.** After a crash a node writes up to about 512 MiB again, and after the loss of an index the whole group.

**A full copy-on-write file system** refuses that write, and the records were adopted all the same; a model found that in this journal. They are
now marked as damaged, so they are readable and deletable, and count as missing. One that would replace another copy is quarantined
instead. Clearing any damage mark now writes the record first. `full_copy_on_write_disk_counts_no_record_as_stored_until_it_is_rewritten`
failed before, on the simulated disk; no real copy-on-write file system was tried. After a crash on such a disk, the
unindexed records count as missing until it has space.
