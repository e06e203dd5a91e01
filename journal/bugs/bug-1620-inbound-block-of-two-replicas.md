# Bug 1620: a firewall in front of the leader and one follower stopped the catalog

**Found by** a tester, a model: `consensus/inbound_block_of_two_replicas_stops_catalog`. Two replicas of one site accepted no connection from outside, and one of them led.
Every request failed for the 100 s observed.

**Cause.** The fix of [bug 42](bug-042-unreachable-leader.md) took one ping from any follower as proof that the leader is reachable, and its neighbour supplied that.
The other three still received heartbeats, so they started no election.

**Fix.** The leader counts the silent intervals of each voter. A follower whose ping of the leader fails pings the other voters too. If the voters that have been
silent for six intervals are a quorum, the leader asks them `CanReplaceLeader`, and hands over to one that exchanges pings with a quorum.

| Option | Result |
|---|---|
| Hand over unless a quorum's pings arrive | Three replicas with blocked outgoing traffic are silent to every leader, so leadership would change every 3 s. |
| A follower whose pings fail ignores heartbeats | Those three would then stop a catalog that works. Not built |
| The successor confirms that it reaches a quorum | With two such replicas, one-way links among the other three can form a cycle of handovers. Not built |
| The successor confirms pings to and from a quorum (chosen) | That quorum intersects every silent one, so the successor stays while the faults are unchanged |

An overloaded leader answers pings late, but they arrive, so no voter is silent.

**Tests.** `leader_hands_over_to_a_quorum_that_cannot_reach_its_site` fails without the fix, and replaces the long expected failure.
`leader_stays_beside_three_followers_with_blocked_outgoing_traffic` and `overloaded_leader_stays_although_pings_time_out` guard against needless handovers.

**Costs.** The request needs feature level 10. A follower that cannot reach its leader sends three more pings of 10 kB, at most twice a second.
