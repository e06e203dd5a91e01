# Bug 1385: a disk that joined in a maintenance stayed empty beside a full one

**Found by** a model tester (`nodes/disk_added_in_maintenance_never_relieves_full_node`).

**Cause.** A node in maintenance receives no group at its registration. The periodic rebalancing, which follows up, waited for
every disk to be healthy, and a full one is not.

**Fix.** It waits only for every disk to work.

**Test.** `node_that_joins_in_a_maintenance_receives_groups_beside_a_full_node`.
