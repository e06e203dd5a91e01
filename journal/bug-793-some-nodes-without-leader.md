# Bug 793: `status` is wrong if only some nodes of each operator are cut off from the leader

**Found by** a model tester. With one of each operator's two nodes cut off, `status` called 13 of 20 readable segments unreadable.

**Cause.** The rule of [bug 701](bug-701-nodes-without-leader.md) ignores an operator that has a reporting node.

**Open** (`some_nodes_without_leader`); no fix was tried. Counting single nodes would let two broken routes, or a leader that is slow while 1,000 nodes start,
use up the [handovers](bug-700-handover-limit.md) that gateways need. Followers could instead tell the leader which nodes they hear.
