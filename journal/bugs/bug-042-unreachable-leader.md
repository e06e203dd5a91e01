# Bug 42: a leader that nobody can reach keeps leading

**Found by** a model tester (`catalog/leader_with_blocked_port_keeps_leading`,
`reports/leader_with_mtu_black_hole_keeps_leading`). Requests failed until the fault ended.

**Cause.** Heartbeats use connections that the leader opens, and are small.

**Fix.** Followers send the leader a 10 kB ping twice a second. After 3 s without one it hands over.

**Test.** `leader_with_a_blocked_port_hands_over` fails without the fix. Both scripts pass.

**Costs.** The pings need feature level 4.

**Second fix.** A replica behind a path that drops full packets still received heartbeats, and stayed ready as a follower. From level 5
the leader pings its followers too, and a replica that gets heartbeats but no ping for 3 s is not ready.
`follower_that_receives_no_large_message_is_not_ready` fails without that. The cost is 20 kB/s to each follower. A first version
counted the time after a leader's death as well, and logged the error on every follower under a long `election_timeout`.
