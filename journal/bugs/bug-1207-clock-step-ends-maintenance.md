# Bug 1207: the leader's clock ended a maintenance

**Found by** a model tester. After a step of 50 minutes, a conflicting maintenance was granted 10 s into the first.

**Cause.** Ends and turns were on the leader's wall clock.

**Fix.** They are on the catalog's time, plus an offset that no election changes from level 10.

**Test.** `maintenance_keeps_its_duration_across_the_upgrade_and_a_leader_with_a_wrong_clock`.
