# Bug 402: an abort erased an upload whose completion a rollback had lost

**Found by** a model tester (`abort-after-rollback`). After the abort, salvage no longer found the acknowledged object.

**Cause.** Discarded parts became `Unknown` only if their lease preceded a restore. A reported rollback did not count.

**Fix.** It counts too, from feature level 5.

**Test.** `abort_after_a_reported_rollback_keeps_the_earlier_parts`. The script passes.

**Cost.** Such parts keep their space. An abort that precedes the gateway's report still erases them, like the open case of [bug 14](bug-014-undetected-rollback.md).
