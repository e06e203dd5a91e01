# Bug 245: `accept-loss` also covers later commits

**Found by** a model tester (`accept-loss-hides-later-commits`). After `accept-loss`, the replicas returned to their old
directories and took 50 objects. A later restore omitted those, and exited with 0.

**Cause.** The command accepts every commit of an incarnation, and a superseded incarnation could still take writes.

**Fix.** Bug 10's fence: nodes and gateways refuse the superseded incarnation. The way back is another restore, whose incarnation
no `accept-loss` covers. The command still records `u64::MAX`; with the nodes' highest index, later restores would refuse the
accepted archives, which end later.

**Test.** `new_client_refuses_an_ancestor_until_that_is_restored_again` fails without the fence. The script's set-up is now
refused. In a copy that goes back by a backup and a restore, the old incarnation accepted no PUT, and the last restore failed and
named both incarnations.

**Remaining:** nodes and gateways of 0.2 and 0.3 have no fence.
