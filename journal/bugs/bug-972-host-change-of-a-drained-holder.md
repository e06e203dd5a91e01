# Bug 972: after a restore, a drained node may move to another slot's host

**Found by** a model tester, also in 0.5.0. The node still stored groups from before the restore, so one host had two slots of live objects.

**Cause.** `check_host_change` reads only the groups of which the node is a source.

**Open.** No fix was tried. Refusing listed groups too would refuse a node that changed its host after the backup, because the restored map has its old host and old owners.
That node can have the only projections of its groups. Expected failure: `drained_holder_cannot_move_to_the_host_of_another_slot`.
