# Bug 1621: replicas with later votes could not copy a stalled follower's entry

**Found by** the fix of [bug 338](bug-338-old-disks-beside-stalled-leader.md), which left it open. A follower stalls with an entry that may be committed. The other four restart during an
election, the leader on an old disk. The catalog was down until the stalled disk responded.

**Cause.** The copy was an append under the vote of the entry's leader. Raft refuses that after a later vote, and the former leader refused its own.

**Fix.** Such a replica stores the copy under the next term, with the leader ID of a replica that does not exist, as it does to enter an epoch. The conditions for an
epoch are unchanged, so the entry is kept whether or not it was committed.

**Why that is safe.** The append has two effects, and nobody receives an acknowledgement.

1. The vote rises. A higher vote only makes a replica refuse more. No replica has that ID, so none takes the vote for its own election.
2. The log grows from a matching last entry, so it is still a prefix of one leader's log, and keeps every entry that it has acknowledged. Raft's proof of leader
   completeness needs only that: a candidate whose log is at least as up to date as that of a voter with a commit has the commit. A vote that the replica granted
   before the copy stays valid, because no commit has counted its copy.

Such an append carries no commit index, and only a probing replica takes it.

**The option that failed.** An epoch could ignore the entry if three witnesses lack it and have later votes, because at most two can then have acknowledged it. It was rejected on paper.
If votes of later epochs count, a second rollback during the epoch's election loses a commit that the old rule keeps. If they do not, the first replica that enters the
epoch removes the evidence that the others need.

**Tests.** `replicas_with_later_votes_recover_beside_a_stalled_follower`, the former expected failure, now also covers a committed entry. It and
`four_replicas_with_later_votes_copy_the_entry_of_a_stalled_follower` fail without the fix. `simulation_with_unacknowledged_appends_applies_one_sequence` sends such copies
at random among all other faults: 423 in its 1,000 seeds.

**Cost.** A replica that copies this way and then finds a running leader of an earlier term causes one election.

**Open.** The epoch still waits if all four are over 16 MiB behind the follower. Only the stalled disk then has the entries, and the four have the state that two old disks
leave after their commit, so no fix exists. It also waits if each of the four ends in an entry that the follower lacks. That needs a truncation, which was not attempted.
