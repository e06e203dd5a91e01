# Bug 58: a gateway that is cut off from the leader refuses all writes

**Found by** a model tester (`datapath/gateway_cut_off_from_leader_refuses_writes`). It stayed ready, and its errors blamed a
follower.

**Cause.** Only the leader takes commands, and it did not learn of the fault.

**Fix.** After 10 s the error names the leader, and the gateway asks for a handover through a follower. Each replica grants one an
hour, because a handover restarts the monitor's timers. Forwarding commands would need a follower to assert another caller's
identity.

**Test.** `leader_that_a_gateway_cannot_reach_hands_over` fails without the fix. The script passes.

**Costs.** Two advisory requests, which older releases refuse.

**Second fix.** If the same replica led again within the hour, the writes failed again. It now hands over again, but only to a ready
voter that has granted no handover in the last hour. So a gateway can cause at most two handovers for each replica in an hour (I17).
`reported_leader_hands_over_again_until_every_replica_is_reported` fails without that, and `unreachable_leader_reelected` passes. The
cost is one more advisory request. If gateways report all five replicas within an hour, no leader suits all of them, and it stays.
