# Bug 337: a fix of bug 39 lost commits

**Found by** a tester, a model, who read that fix. No release has it. Two replicas were rolled back, two others lagged, and the leader's
flushes took 0.3 s. Up to 446 of 600 acknowledged objects returned 404.

**Cause.** After 5 s without a fresh entry, a restarted replica asked for a new epoch although a quorum was active. The leader stored its
promise too late to be a witness. Any four witnesses suffice, which is right for one old disk only. The simulation of that rule had one old disk.

**Fix.** The rule is undone: an active quorum is awaited however slow it is.

**Test.** `old_disks_beside_stalled_leader --flush=0.3` was the tester's script, which showed the loss before the fix. In CI,
`two_old_disks_await_an_active_quorum_that_commits_nothing` asserts that no epoch starts, and fails with the rule put back. The expected failure `replica_restarts_beside_two_that_await_a_snapshot` fails if the rule returns.

**Cost.** That case of [bug 39](bug-039-snapshot-without-majority.md) is open again.
