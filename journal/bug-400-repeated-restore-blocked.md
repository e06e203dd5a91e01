# Bug 400: a replica of the first restore blocked the second

**Found by** a model tester (`second-restore-blocked`). One host returned with the first restore's directory, and the runbook's
"start over" never got a majority. Release 0.4.0 serves.

**Cause.** The third fix of [bug 50](bug-050-join-another-group.md) took any established restore that is no ancestor for the repetition of the new one, whichever came first.

**Fix.** A restore records its host's wall clock, and only a later restore blocks another. Two restores from different backups share no other order.

**Test.** `repeated_restore_gains_replicas_beside_a_replica_of_the_earlier_one`. The script passes.

**Costs.** Optional fields in the state's header and in `CommitHistory`. The backup must have feature level 5; below it the rule is off, as in 0.4.0.
If the clocks differ by more than the time between the restores, the order is reversed: the second waits, and the empty replicas log the host to stop.
