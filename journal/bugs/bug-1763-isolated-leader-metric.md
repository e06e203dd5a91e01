# Bug 1763: an isolated leader kept exporting `is_leader 1`

**Found by** a model that read the code, and shown by a model tester, beside the successor's `is_leader 1`.

**Cause.** The gauge copied openraft's role, and its leader does not step down without a quorum. A leader that `replace-host` removes does step down, so that suspicion was wrong.

**Fix.** The gauge also needs a quorum's answer within four election timeouts.

**Test.** `leader_without_a_quorum_stops_exporting_its_leadership`.
