# Bug 841: a restore dates the last commit too early

**Found by** a model tester, as a lead. The runbook has the administrator check that time, and a complete archive looked stale.

**Cause.** It was the catalog's time, which stops without a leader and never catches up.

**Fix.** From feature level 6, `StartBranch` stores the offset of the leader's wall clock, and a restore adds it. A leader dates its branch when it first proposes it, not at its election.

**Test.** `restore_reports_the_wall_clock_of_a_commit_that_follows_a_downtime` fails without the fix.
