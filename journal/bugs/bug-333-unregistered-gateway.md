# Bug 333: a gateway of release 0.1.0 did not block `upgrade finalize`

**Found by** a developer, a model, in the [refused submission](../refused-submission.md), from which the fix is taken.

**Cause.** Such a gateway never states its release, so it had no record.

**Fix.** At feature level 1 the leader refuses a finalization while one of the last 4,096 leases belongs to a gateway without a record,
and `status` counts that gateway. As a rule of the state machine, the check would change the effect of finalizations in existing logs.

**Test.** `gateway_that_is_known_only_by_its_lease_blocks_the_first_finalization`. It was not run with a binary of 0.1.0.

**Cost.** A gateway of 0.1.0 that is out of use must be revoked before the first finalization. One that never wrote stays unknown.
