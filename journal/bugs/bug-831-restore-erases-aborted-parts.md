# Bug 831: a restore frees the parts that a rollback report kept

**Found by** a model tester (`restore-ends-rollback-retention`). An upload whose completion a rollback had lost was aborted, the gateway
reported the rollback, and the catalog was restored within the grace period, as `status` advises. The parts then became dead.

**Cause.** The end of a part's grace period looked only for a rollback report or a lease that might yield one. A restore removes the reports and closes the leases.

**Fix.** From feature level 6, a discarded part of an earlier incarnation becomes `Unknown` at the end of its grace period, as it does if it is discarded after the restore.

**Test.** `restore_after_a_rollback_report_keeps_the_parts_that_are_in_their_grace_period` fails without the fix.

**Cost.** Parts that are in their grace period in a restored backup keep their space.
