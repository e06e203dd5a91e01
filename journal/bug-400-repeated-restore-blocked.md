# Bug 400: a replica of the first restore blocked the second

**Found by** a model tester (`second-restore-blocked`). One host returned with the first restore's directory, and the runbook's
"start over" never got a majority. Release 0.4.0 serves.

**Cause.** The third fix of [bug 50](bug-050-join-another-group.md) took any established restore that is no ancestor for the repetition of the new one, whichever came first.

**Fix.** A restore records its host's wall clock, and only a later restore blocks another. Two restores from different backups share no other order.

**Test.** `repeated_restore_gains_replicas_beside_a_replica_of_the_earlier_one`. The script passes.

**Costs.** Optional fields in the state's header and in `CommitHistory`. The backup must have feature level 5; below it the rule is off, as in 0.4.0.

**Skewed clocks** reversed the order, by reading. Each time now comes from the host that reports it, and the prober removes that host's offset
(`times_of_hosts_with_skewed_clocks_keep_their_order`). The other catalog's last commit replaces the time of its restore, as [bug 50](bug-050-join-another-group.md) describes.
A clock that is stepped between the event and the probe can still reverse the order.
