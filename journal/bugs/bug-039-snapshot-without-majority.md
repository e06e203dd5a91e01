# Bug 39: five running replicas stay down, because a snapshot has no majority

**Found by** model testers, with `known/snapshot_without_majority_blocks_catalog` and `reports/unconfirmed_snapshot_blocks_five_live_replicas`.

**Cause.** A snapshot needs three equal hashes. Two replicas await it, and a restarted or wiped third cannot catch up without a commit.

**Partial fix,** taken over from be71e9e. The test `histories::seed_6`, which retains no log, failed once: the leader exited, and its
successor had purged entries that a slightly slower follower lacked. Followers now keep what an active replica lacks, up to
a sixteenth of their file system. The test is `two_lagging_followers_catch_up_from_a_new_leader`. The cost is one probe of
each host per purge. Without that limit, a model tester filled small disks by cutting one follower off from the leader; the limit has
no test of its own.

**Second fix.** Both scripts still showed the bug, because their replicas are down while the log is purged.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| The log was purged when only three voters had it, so one lost disk left two | Every replica keeps an entry until four voters have applied it. A silent voter counts as empty | `log_is_kept_while_two_replicas_are_down` |

Both scripts pass. Seeds 9100880 and 7001034 pass, but a seed's run depends on the build.

**Costs.** While two voters are down, the log grows to `max_log_bytes` or a sixteenth of the file system.

**A fix that was undone.** A restarted replica waits for a fresh entry from an active quorum, which cannot commit while two of it await a
snapshot. It was made to start an epoch after 5 s. That lost commits ([bug 337](bug-337-epoch-beside-active-quorum.md)).

**Third fix.** Beyond those limits the log is purged. A restarted third replica still had the entries, but its state was back at its checkpoint, and it applied
nothing before a fresh entry. When its request for one fails, it now applies its own log up to the leader's last applied entry, if it has that entry. Its hash then confirms the
snapshot. It acknowledges nothing, and votes no earlier than before. `replica_restarts_beside_two_that_await_a_snapshot` fails without that, and
`simulation_with_unacknowledged_appends_applies_one_sequence` checks its safety. It needs a leader of release 0.6.0, and a checkpoint that is not beyond that leader's state.

**Open.** If the third is wiped or rolled back, only two of five replicas have the commits, and the catalog waits for `confirm-disk`. No safe fix exists: the replicas
cannot tell that from two equally wrong states, whose copies would get votes and become a majority (I18).

**Expected failure:** `two_replicas_beyond_max_log_bytes_recover_beside_a_wiped_one`.
