# Bug 1291: many gateways collapsed the catalog's goodput

**Found by** a model tester: with 32,000 connections, 2,100 PUTs a second fell to 33, with 11 to 14 leader changes.

**Cause.** Nothing limited the sum of the gateways' writes. Each waiting one sent hedges and retries, and heartbeats waited in the same
runtime.

**Fix.** Gateways have their own runtime on a replica, adapt their concurrency to the leader's signal, and have one retry budget
([design](../overload.md)).

**Test.** `replica_answers_its_peers_while_gateways_occupy_all_their_threads`, `leader_signals_a_standing_queue_of_deletions`,
`waiting_mutations_share_their_hedges_and_do_not_report_a_leader_that_answers`.
