# Bug 776: a restore kept the queued parts of an aborted upload

**Found by** a model tester, in a check of [bug 502](bug-502-large-deletion-stalls-catalog.md). A backup was written just after the abort of 12,000 segments.
After its restore, no projection of them was erased.

**Cause.** Whether a part precedes a restore was decided when it left the queue, and not at its abort.

**Fix.** The abort decides it for each lease, and the queue stores the result.

**Test.** `queued_segments_of_an_upload_are_kept_only_if_its_abort_follows_a_restore_or_a_rollback` fails without the fix. The tester's script passes.
