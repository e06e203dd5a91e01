# Bug 700: the sixth partition of gateways from the leader within an hour stops their writes

**Found by** a model tester, who dropped the gateways' packets to each new leader. Five partitions cost 10 s each. In the sixth no handover came.

**Cause.** The limit of [bug 58](bug-058-gateway-cut-off-from-leader.md) is per replica, so one hospital's gateway can also exhaust it for all others (I17).

**Failed attempt** (6af1bfb, undone). Each hospital had its own limit. That left one hospital's sixth partition, and a model tester showed two new bugs:
[790](bug-790-endless-handovers.md) and [791](bug-791-old-leader-ignores-handover.md).

**Open** (`handover_limit`). The catalog cannot tell true reports from a faulty gateway's, whose unlimited handovers would prevent every mark-out.
Followers that relay commands would end the outage, and the first 10 s of each partition; that was not attempted.
