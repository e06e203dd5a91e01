# Bug 13: another cluster's directory wins an election

**Found by** a model tester (`upgrade/foreign_catalog_directory`). After a power failure, a replica on a trial cluster's disk was elected, and
the other four truncated committed entries.

**Cause.** Every cluster founds Raft group 0 with the same Raft IDs, and the directory named no cluster.

**Fix.** The file `replica` records the cluster ID at the first start, after the state's slot grants have verified. A mismatch ends the start
before any refill. Probes also carry the incarnation, and replicas ignore probes of another one. That covers a catalog that was initialized
twice with one root key, and an older release's directory without grants.

**Tests,** seen to fail without the fix: `directory_of_another_cluster_is_refused_and_left_usable`,
`directory_of_an_earlier_catalog_with_the_same_root_key_is_ignored`. The script passes.

**Costs.** One optional field in `replica` and one in probes. Older releases skip both.

**Second attempt.** A model tester (`same-root-directory`) used a trial catalog with the same root key that was always killed before its
first checkpoint, so its state file had no incarnation. A replica now writes a checkpoint as soon as the incarnation starts.
`first_incarnation_is_durable_before_the_first_periodic_checkpoint` fails without that.

**Third attempt.** A trial that never finished that checkpoint could still be elected. A probe now carries the first incarnation in
the log of such a replica. If that log is more up to date than one whose state has another incarnation, the two replicas ignore each
other: in one catalog it would contain that commit. A shorter log still counts, since a new host has one, and cannot be elected.
`directory_of_an_earlier_catalog_without_a_checkpoint_is_not_elected` fails without that. The cost is one optional field in probes.
Once the catalog's logs are ahead, such a replica joins, and loses the trial's log.
