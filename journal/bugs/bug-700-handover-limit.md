# Bug 700: the sixth partition of gateways from the leader within an hour stops their writes

**Found by** a model tester, who dropped the gateways' packets to each new leader. Five partitions cost 10 s each. In the sixth no handover came.

**Cause.** The limit of [bug 58](bug-058-gateway-cut-off-from-leader.md) is per replica, so one hospital's gateway can also exhaust it for all others (I17).

**Failed attempt** (6af1bfb, undone). Each hospital had its own limit. That left one hospital's sixth partition, and a model tester showed two new bugs:
[790](bug-790-endless-handovers.md) and [791](bug-791-old-leader-ignores-handover.md).

**Fix.** The caller no longer needs a handover. After 1 s without a connection to the leader, or at once if it is refused, it asks the follower that named the leader for a
tunnel. The follower copies bytes between that stream and a new TCP connection, and TLS runs from end to end. The leader sees an ordinary connection, so authorization,
revocation, quotas, fences and positions use the same code, and a stream that fails after its first byte is an unknown outcome as before. The handover remains for
older followers and callers, within its limit.

**Rejected.** A follower that forwards requests would assert the caller's identity and keys, charge the leader's quotas to the Trust, and need an upgraded leader.

**Tests.** `first_command_reaches_a_blocked_or_refusing_leader_through_a_follower` fails without the fix. The transport's `tunnels` tests cover both directions at once, a revocation that
only the leader has, a wrong peer and the loss of the relay. The two tests of the handover now block tunnels too. `handover_limit` passes.

**Cost.** One request, which older followers refuse. The first requests after a partition wait about 4 s. `catalog replace-host` still needs the direct route.
