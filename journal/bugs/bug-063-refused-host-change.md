# A node whose change of `host` was refused kept storing

**Found by** a model tester: `upgrade/refused_host_change_keeps_storing`. One machine held two slots of every group, and `status` showed no problem.

**Cause.** The node waited only for its disk incarnation to be in the map, which its old record still had.

**Fix.** While the map lists it on another host, the node refuses uploads, repairs nothing and sends no reports, so it counts as down.
Any refused registration is a problem in `status` and ends readiness.

**Test.** `node_stores_nothing_while_the_map_lists_it_on_another_host`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** After any change of `host`, uploads wait for the registration to commit.
