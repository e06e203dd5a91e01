# Bug 701: a leader that no node can reach keeps leading

**Found by** a model tester, who dropped the nodes' packets to the leader's port. `status` listed readable objects as unrecoverable, and a node could not
register a new disk, so a PUT got 503 with one other operator down.

**Cause.** Only gateways reported an unreachable leader ([bug 58](bug-058-gateway-cut-off-from-leader.md)).

**Fix.** Nodes report it too. The leader hands over if two operators have done so within 30 s and none of their nodes is up. One operator must not restart its timers, and an
overloaded leader, which some nodes still reach, must not add an election to its load.

**Tests.** `leader_that_two_operators_cannot_reach_hands_over` fails without the fix, and
`handover_needs_recent_reports_of_two_operators_without_a_reporting_node` checks the rule. The tester's script passes.

**Cost.** One advisory request, which older releases refuse. These handovers count against the gateways' [limit](bug-700-handover-limit.md), so if no replica suits
both, the last leader can be one that a gateway does not reach. Bug 793 covers fewer nodes.
