# Bug 46: one wrong clock blocks every election after a restart

**Found by** a model tester (`catalog/ineligible_witness_blocks_restart`). All five replicas stayed in `electing`.

**Cause.** Only the replica with the wrong clock had the minimum log, and it sent no Raft request.

**Fix.** After four election timeouts without a leader it stands, and leads until it has committed an entry. A quorum then has its
log. The minimum log is unchanged.

**Test.** `ineligible_replica_leads_only_to_replicate_its_log` fails without the fix. The script passes.
