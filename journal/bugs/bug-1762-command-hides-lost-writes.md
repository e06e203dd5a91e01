# Bug 1762: a command removed its gateway's lost writes from `status`

**Found by** a model that read the code, and shown by a model tester after a restore. While the gateway was stopped, the problem did not return.

**Cause.** A command has its gateway's identity, and the leader kept only the last report of each identity.

**Fix.** Only a complete report replaces the earlier ones. Others add to them.

**Remains.** The leader has these reports only in memory, so after an election the problem returns when that gateway runs.

**Test.** `only_a_complete_report_replaces_the_lost_positions_of_its_gateway`. A run on five replicas showed the bug first; it is not in the suite, because a chance election would fail it.
