# Bug 793: `status` is wrong if only some nodes of each operator are cut off from the leader

**Found by** a model tester. With one of each operator's two nodes cut off, `status` called 13 of 20 readable segments unreadable.

**Cause.** The rule of [bug 701](bug-701-nodes-without-leader.md) ignores an operator that has a reporting node.

**Fix.** Such a node reports through a follower's [tunnel](bug-700-handover-limit.md).

**Rejected.** Counting single nodes for a handover would let two broken routes, or a leader that is slow while 1,000 nodes start, cause elections.

**Test.** `single_node_reports_to_a_blocked_leader_through_a_follower` fails without the fix. The tester's script passes.

**Cost.** A node still counts as down for the seconds until it has noticed the partition, or the loss of its follower.
