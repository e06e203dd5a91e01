# Bug 621: a readable copy on an unwritable sector counts as missing

**Found by** a model tester. With two operators down, a third's records gave read errors, and were then readable but unwritable. All 40 objects were
readable, and `status --unrecoverable` listed 35 of them until the operators returned.

**Cause.** Only a rewrite in place or a repair clears a damage mark, as in the open part of [bug 440](bug-440-intact-copies-stay-unrecoverable.md).

**Open.** Appending the verified bytes as a new record should end it; there was no time to try that.
Expected failure: `readable_copy_on_an_unwritable_sector_is_not_unrecoverable`.
