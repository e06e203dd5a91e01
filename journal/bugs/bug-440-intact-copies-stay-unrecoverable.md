# Bug 440: intact objects stayed listed as unrecoverable after a crash on a full copy-on-write disk

**Found by** a model tester, as a regression of bug 16's fix. With two other operators lost, `status --unrecoverable` listed 60 readable
objects, also after space was freed and after a scrub.

**Cause.** Recovery marks a record as damaged if the disk refuses its rewrite. A repair, which needs four helpers, or a scrub cleared the
mark, and the scrub left the repair pending.

**Fix.** Every 5 s a node verifies its copies of unrecoverable segments, which rewrites the intact ones, and ends their repairs.

**Test.** `intact_copy_with_a_damage_mark_counts_as_stored_again_without_helpers`.

**Cost.** One more read of each corrupt copy that cannot be repaired.

**Open.** While the disk is full, the records still count as missing, because they are not known to be durable. Reporting them as held would let the
guards rely on them, which is [bug 16](bug-016-failed-sync-adopted.md). A third state in the report, readable but not durable, was not tried.
Expected failure: `readable_copy_on_a_full_copy_on_write_disk_is_not_unrecoverable`.

**Later.** In 0.7.0, [the record of gaps](../gap-record.md) closed what remained open.
