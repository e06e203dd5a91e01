# Bug 872: one down node kept a restored catalog at the backup's level

**Found by** a model tester, in the unreleased fix of [bug 830](bug-830-restore-lowers-feature-level.md), with a backup from before the upgrade.

**Cause.** That fix waited for every process's record, and only a running process updates the one from the backup.

**Fix.** It waits for a majority of the replicas, the nodes that report, and the gateways with an open lease. The lost finalization has already checked the others.

**Test.** `lost_level_waits_for_a_majority_of_replicas_and_for_no_process_that_is_down` fails without the fix. The tester's script passes.

**Cost.** A process that was downgraded after the finalization, and that is not waited for, exits when the level returns.
