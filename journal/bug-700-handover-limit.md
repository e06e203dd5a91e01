# Bug 700: the sixth partition of gateways from the leader within an hour stops their writes

**Found by** a model tester, who dropped the gateways' packets to each new leader. Five partitions cost 10 s each. In the sixth no handover came.

**Cause.** The limit of [bug 58](bug-058-gateway-cut-off-from-leader.md) was per replica, so one hospital's gateway could also exhaust it for all others (I17).

**Fix.** Each hospital has its own limit. `one_hospital_cannot_exhaust_the_handovers_of_another` fails without that.

**Cost.** Each hospital can cause ten handovers an hour, and each restarts the leader's timers. Two advisory requests gain an optional field.

**Open** (`handover_limit`). One hospital's sixth partition still stops its writes. The catalog cannot tell those reports from a faulty gateway's,
whose unlimited handovers would prevent every mark-out. Only followers that relay commands would end the outage, and the first 10 s of each
partition; that was not attempted.
