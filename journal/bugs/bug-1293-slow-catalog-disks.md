# Bug 1293: writes failed while every replica's disk was slow

**Found by** a model tester: with each fsync delayed by 1.5 s on all five replicas, no PUT succeeded in 100 s.

**Cause.** Stalled leaders handed over to replicas that were as slow. Without that, an entry still needed 6 s behind its predecessor, missed
the commit timeout of 5 s, and was appended again.

**Fix.** A handover needs a faster voter, and the commit timeout adds the quorum's latency for each pending entry.

**Test.** `stalled_leader_stays_until_another_voter_is_faster`. The timeout was checked only on a development cluster, where 81 of 81 PUTs
succeeded instead of 52.
