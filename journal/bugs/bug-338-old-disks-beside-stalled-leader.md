# Bug 338: two old disks beside a leader with a stalled disk lose commits

**Found by** a tester, a model, on 0.4.0: the faults of [bug 337](bug-337-epoch-beside-active-quorum.md), with flushes of 1.5 s. Of 600
acknowledged objects, 336 returned 404.

**Cause,** inferred from the code. A replica whose log write has taken 5 s answers no probe ([bug 45](bug-045-frozen-follower.md)). The
rolled-back replicas then see no active quorum, and the four elect a leader without the only current log.

**Fix.** Beside each probe, a restarted replica asks every host for a `LogReport`, which needs no disk. It has the last commit that
the process has applied or heard of, and the last entry that may be committed: a follower's last entry, or the last that two
followers have acknowledged to a leader. No epoch starts until a witness has both.

**A paused or cut-off leader** is covered for each commit that it has announced to a follower that still runs. For the others no fix is
possible. Three replicas must commit without the other two (CAT-1). After the rollback, the four then have exactly the state of four
whose leader died before that commit, and those must recover (CAT-2).

**Tests.** `two_old_disks_await_a_leader_with_a_frozen_disk`, `two_old_disks_await_a_paused_leader_that_announced_its_commit`, and
`simulation_with_two_old_disks_awaits_the_replica_with_every_commit`, which must find a conflict without the reports.
The first also thaws the disk, and checks that all five replicas have the commit.

**Cost.** One more request per host and probe round, `GetLogReport`. Earlier releases refuse it, and so give no protection.

**The outage that it caused.** A model tester showed that a frozen follower with an uncommitted entry, which no other log has, blocks a
new epoch. A follower now reports only its synced entries: it has acknowledged no other, so no commit depends on one.
`four_replicas_restart_beside_a_follower_that_stalls_on_an_uncommitted_entry` and
`simulation_recovers_beside_a_follower_that_stalls_on_an_uncommitted_entry` fail without that, and the tester's script passes.

**A second outage.** If the follower synced the uncommitted entry and stalled afterwards, the epoch still waited for its disk.
The four others then have exactly the state that two old disks leave after that entry's commit, so no rule can tell the two apart.
A copy serves both: a probing replica whose log ends in the follower's cache takes the following entries from it, as a delayed append of their leader.
It truncates nothing and acknowledges nothing, so its promise holds. It is then a witness with the required entry, and the rule is otherwise unchanged.
`four_replicas_copy_the_uncommitted_entry_of_a_stalled_follower`, `two_old_disks_copy_the_commit_of_a_stalled_follower` and
`simulation_copies_the_synced_entry_of_a_stalled_follower` fail without it, and the tester's script passes.
`simulation_with_unacknowledged_appends_applies_one_sequence` sends such appends at random among all other faults.

It costs one request, which releases before 0.6.0 refuse.

**Open.** The epoch still waits, for the disk or the end of its process, if all four
are over 16 MiB behind the follower, have another last entry, or have voted since. A copy would then need the stalled disk, a truncation, or an append that Raft refuses.

**Later votes** no longer prevent the copy: see [bug 1621](bug-1621-later-votes-refuse-the-copy.md).
