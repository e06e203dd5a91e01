# Bug 113: the test of a rebuild beside busy threads was weakened

**Found by** a model that read the history. The test covered only urgent segments once the minimum repair rate was removed.

**Cause.** Repair ran under `SCHED_IDLE`, and made no progress on a busy host ([bug 31](bug-031-idle-cpu-class.md)).

**Fix.** That of bug 31.

**Test.** `rebuild_finishes_while_background_threads_are_starved` has its former size and timeout again, and `scripts/test-long` runs it.
