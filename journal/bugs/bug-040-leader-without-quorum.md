# Bug 40: a leader without a quorum blocks an election

**Found by** a model tester (`catalog/leader_without_quorum_blocks_election`). Three connected replicas elected nobody.

**Cause.** One of them still received heartbeats, and so refused every vote.

**Fix.** After four election timeouts without a quorum, a leader alternates between silence and sending. openraft's
`quorum_loss_probe_interval` was not used: by its source it goes silent after one lease, less than a vote takes on a slow disk.
The period here grows with that time.

**Test.** `leader_without_a_quorum_releases_its_last_follower` fails without the fix. The script passes.

**Cost.** This failover takes about 3 s, not 1.

**Regression.** A model tester (`slow-voter-blocks-failover`) showed that the period grew only with the leader's own disk. A new leader
went silent before a slow voter had stored its vote, so the failover never ended. A leader now has 15 periods for its first commit.
`new_leader_waits_for_a_slow_voter_to_store_its_vote` fails without that. A partition right after an election thus takes about 30 s to resolve.
The script passes 3 of 3, with reads back after 24 to 35 s. That is as slow as before bug 40's fix.
