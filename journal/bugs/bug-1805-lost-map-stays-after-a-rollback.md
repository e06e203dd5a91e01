# Bug 1805: running processes keep a map that a rollback has lost

**Found by** a model tester. Two catalog disks were rolled back within milliseconds of `operator replace`. Nodes and gateways kept the new map, so slot 0 got neither writes nor repairs.

**Cause.** A map's version has no branch, so the catalog's lower version looks like that of a lagging replica.

**Not fixed.** Repeating the lost command ended it in the tester's script. A process could accept a lower version after a linearizable read, but the planner, the settlement
and the gateway's writes all assume that versions of one incarnation increase, and that was not examined. The catalog cannot simply issue a greater version, because it is a commit index.

**Test.** `running_process_discards_a_map_that_a_rollback_has_lost`, which is expected to fail.
