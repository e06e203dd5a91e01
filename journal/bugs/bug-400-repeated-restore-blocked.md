# Bug 400: a replica of the first restore blocked the second

**Found by** a model tester (`second-restore-blocked`). One host returned with the first restore's directory, and the runbook's
"start over" never got a majority. Release 0.4.0 serves.

**Cause.** The third fix of [bug 50](bug-050-join-another-group.md) took any established restore that is no ancestor for the repetition of the new one, whichever came first.

**Fix.** A restore records its host's wall clock, and only a later restore blocks another. Two restores from different backups share no other order.

**Test.** `repeated_restore_gains_replicas_beside_a_replica_of_the_earlier_one`. The script passes.

**Costs.** Optional fields in the state's header and in `CommitHistory`. The backup must have feature level 5; below it the rule is off, as in 0.4.0.

**Skewed clocks** reversed the order, by reading. The other catalog's last commit now replaces the time of its restore, as [bug 50](bug-050-join-another-group.md)
describes, and the prober removes each host's present offset. That alone was a regression, which a model tester showed: a host that booted with a slow clock dated its
abandoned restore in the future, and gained replicas. So the restore must be the later event with and without the correction
(`abandoned_restore_gains_no_replica_under_a_skewed_or_stepped_clock`).

**Still open** (`intended_restore_gains_replicas_beside_a_fast_clock`). A constant offset and a stepped clock look alike, so beside a clock that is ahead or was set back,
an intended restore waits, and the empty replicas log the host to stop.

No rule can separate the two. In A, the old host's clock is always an hour ahead, its last commit is at 10:00, and the restore follows at 10:30. In B, the restore
at 10:30 is abandoned, the last commit is at 11:00 by a correct clock, and that clock then steps an hour ahead. The hosts exchange no message until 12:00, and then hold
the same two dates and measure the same offset. Joining in A means joining in B, which loses commits. Waiting loses none.
