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

**Open.** Beyond those limits the log is purged. Two replicas that need a snapshot, or one beside two lost hosts, can then leave only
two current states, or a restarted third that cannot catch up. The catalog then waits for `confirm-disk`. Copying a state that two of five confirm was rejected: the copy gets a
vote, so two equally wrong replicas would become a majority (I18).

**Expected failures:** `two_replicas_beyond_max_log_bytes_recover_beside_a_wiped_one` and `replica_restarts_beside_two_that_await_a_snapshot`.
