# Bug 790: two requesters caused an election every 10 s

**Found by** a model tester, in the unreleased [attempt at bug 700](bug-700-handover-limit.md). A gateway and two operators reached disjoint replicas, and caused 17 handovers in 180 s.

**Cause.** Each had its own limit, which covered only the replicas that it had reported.

**Fix.** The attempt was undone. `reported_leader_hands_over_again_until_every_replica_is_reported` checks the one shared limit; no test has two requesters.
