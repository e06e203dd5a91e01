# Bug 832: after a restore, a node that misses a tombstone keeps the deleted object

**Found by** a model tester (`restore-leaks-deleted-projections`). A node was down for longer than `tombstone_retention` while 40 objects from before a restore were deleted, and never erased them.

**Cause.** Trimming removed the dead row, and a segment of an earlier incarnation without a row is `Unknown`. A rollback report has the same effect.

**Fix.** From feature level 6, trimming keeps the dead row of such a segment, and removes only its entries in the index and the queue.

**Test.** `deleted_segment_from_before_a_restore_or_rollback_stays_dead` fails without the fix. The script passes.

**Cost.** One row stays for each deleted segment that existed at a restore.

**Left open**, until [bug 1547](bug-1547-trimmed-before-restore.md): the row was trimmed before the restore, and the node is down until after it. Declaring every lease dead that was closed in the backup
was rejected: parts that are kept for salvage have such leases and no row either, also in existing catalogs, so nodes would erase them.
