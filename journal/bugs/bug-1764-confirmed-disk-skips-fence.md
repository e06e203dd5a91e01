# Bug 1764: a catalog with a confirmed disk skipped the fence

**Found by** a model tester, three times, and as the remainder of [bug 1608](bug-1608-unreported-rollback.md). Each needs `catalog confirm-disk` of a rolled-back disk.

- For half a second after the election, a lost version's date got 304.
- Two replicas that had only been paused kept their lease, and served without settled commits.
- New heads of the old lease epoch replaced the lost one on the nodes. After another restart, a version was deleted whose legal hold had been settled.
- Nodes kept their watermarks from the lost history, so `status` showed full redundancy for new writes that a node lacked.

**Cause.** The confirmation made the replica active in its old restart epoch. The end of the lease, the fence and the record of a possible loss all depend on a new one.

**Fix.** A confirmed replica stays under the restart rule, but accepts a bare majority of witnesses, and awaits no active quorum and no reported entry. It thus votes only in a new epoch. Every voter
is still active, confirmed or backed by four witnesses. No message changes, so it works at every feature level.

| Option | Verdict |
|---|---|
| Report the confirmation to the leader twice a second | The first fix. Removed |
| Announce it to a candidate before each vote, commit the record with the branch, and block reads until then | Built, and passed its test. It fixes only the first symptom, with a message and a flag more |
| Promise the disk's own epoch plus one | An image from before the last restart would promise the current epoch |
| **Count the disk as current, and start an epoch as usual** | Chosen |

**Cost.** After a confirmation the catalog needs a fence quorum of the nodes, as after any restart, where a lease quorum or a remaining lease sufficed.

**Tests.** `confirmed_replica_votes_only_in_a_new_epoch_of_a_majority`, and `test_confirmed_disks_count_as_a_loss_until_every_gateway_has_reported`, which now checks the first reply.
