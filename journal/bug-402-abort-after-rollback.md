# Bug 402: an abort erased an upload whose completion a rollback had lost

**Found by** a model tester (`abort-after-rollback`). After the abort, salvage no longer found the acknowledged object.

**Cause.** Discarded parts became `Unknown` only if their lease preceded a restore. A reported rollback did not count.

**Fix.** It counts too, from feature level 5.

**Test.** `abort_after_a_reported_rollback_keeps_the_earlier_parts`. The script passes.

**An abort before the report** still erased them. A discarded part's entry in the grace queue is now marked, and the part becomes `Unknown` if
a report has arrived when its grace period ends. `rollback_report_keeps_the_parts_that_are_in_their_grace_period` fails without that.

**Cost.** Such parts keep their space.

**Still open** (`rollback_report_after_the_grace_period_keeps_the_parts`). A later report comes too late. Waiting for every stopped gateway would
let one of them keep all aborted uploads of its hospital.
