# Bug 14: nodes miss a catalog rollback

**Found by** a model tester (`known/catalog_rollback_deletes_projections`). After two old disks lost commits, the nodes erased those
objects' projections, and the only replica with the commits was refilled.

**Cause.** Nodes compared only commit indexes, which new commits reuse within a second.

**Fix.** The Raft metadata keeps the first log index of the last 64 terms, and `GetCommitHistory` returns them. A node keeps the term and index of
a recent commit in its safety record, and verifies it every second and before every deletion. Probes carry the same history: a replica
whose applied entries a later term has replaced exits and keeps its files.

**Tests,** seen to fail without the fix: `rollback_is_detected_after_new_commits_have_reused_its_indexes`,
`history_reveals_lost_commits_and_their_last_replica_keeps_its_files`. The script passes.

**Remaining.** A node notices only the loss of a commit that it has seen, so not that of the last second alone, and not after more than 64 terms.
A replica cannot tell lost commits after its last checkpoint from uncommitted entries, and truncates them.

**Costs.** The nodes' check needs feature level 4. One more request per node and second, and one per batch of deletions. A node writes its safety
record in each second in which it lists new segments. Up to about 1 KiB more metadata per applied batch.

**Second attempt.** A model tester (`paused-replica-loses-commits`) showed that a paused replica was still refilled, because it does not
probe before it accepts entries. Appends and snapshots are now checked too. That alone failed the test, because the hash comparison came first,
so a replica that exits as corrupt also probes, and removes its marker if it holds lost commits.
`paused_replica_with_lost_commits_accepts_no_entry` fails without either change.

**The last second.** Gateways now report [their stored positions](bug-240-restore-loss-unreported.md) for the current incarnation too, every
second and before they close a lease. A leader that lacks one shows it in `status`, and commits `RecordRollback`, after which a segment of an earlier lease
is `Unknown` unless it has a record. `rollback_of_the_last_write_is_reported_and_keeps_the_segments_of_its_lease` fails if leaders start
no branch, and the script with a restarted gateway passes. It costs level 5 and one request per gateway and second. A gateway that lies can keep abandoned uploads from
being freed; `status` names it, and a revocation ends that for later leases.

**A gateway that stays down.** Its lease then expired twice, and nodes deleted the write. Commits are lost only at an election, so for a lease
in which a branch started, the second timeout now runs only while its gateway has an open lease, and therefore reports.
`lease_that_spans_an_election_keeps_its_segments_until_its_gateway_runs_again` fails without the rule, and the script `last_second_rollback` passes.
Such a gateway's unfinished uploads keep their space until it returns.

**A revoked gateway.** The revocation started the second timeout, so nodes deleted the lost write. It no longer does
(`lost_write_of_a_revoked_gateway_keeps_its_segments`, an expected failure before). The uncommitted segments of a gateway that crashed, or was revoked,
in a lease that spans an election keep their space for good. Other leases are freed as before.

**No report is possible** if that gateway never returns. Take history A: the PUT commits on replicas 1 to 3 and is acknowledged; the gateway and replica 1 are destroyed
before a node or an archive reads the commit; replicas 2 and 3 return to disks from just before it. In history B the same two hosts are destroyed just before the commit
is sent, and 2 and 3 restart. Every surviving disk and later message is the same, and B has lost nothing. So a report in A is a false one in B. Salvage finds the object in both.

**A corrupt replica.** By reading, one that was marked corrupt before the rollback still refilled. It now stores its last applied entry beside the marker,
or reads it from the state file if only the log or `replica` is damaged, and compares it with the leader's history before a refill.
`corrupt_replica_with_lost_commits_is_not_refilled` fails without the comparison. If the state file was found damaged only at a start, no entry was known.
The log cannot supply it, because its end may be uncommitted. So every checkpoint now writes the entry to a checksummed `last-commit-ID`, at the cost of
one more fsync. `state_file_damaged_while_stopped_is_not_refilled_over_lost_commits` fails without that.
