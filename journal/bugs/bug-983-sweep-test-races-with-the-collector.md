# Bug 983: a sweep test's orphans could be deleted before the sweep

**Found by** a model that ran the tests of `coravel-node` with pauses of up to 2 s: `group_that_cannot_be_listed_does_not_stop_the_sweep`
failed in 1 of 22 runs.

**Cause.** The test declared each upload dead at once. A node checks its uncommitted uploads after 4 s, so in a slow run the first
process deleted some, and the restarted one counted fewer than four deletions.

**Fix.** The segments become dead after the first process has stopped. The assertion is unchanged.
