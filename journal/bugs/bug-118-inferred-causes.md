# Bug 118: tests were changed after failures whose cause was only inferred

**Found by** a model that read the history.

| Test | Finding | State |
|---|---|---|
| `full_disks` | It stopped its nodes cleanly and accepted two messages, because a killed node restarted with an outdated count of used bytes. The packed store recounts each group as it loads | The kill and the exact message are back. 28 of 28 runs pass under load |
| `superseded_and_current_projections_equal_their_own_version`, and other tests that hold repairs | Pinned to two cores at a load average near 200, it failed 3 of 20 runs in its set-up: the repairs were no longer held. In all three, the target's log shows a starved helper as unreachable. Its segments then have four projections and pass the rate limit, as the manual says | The cause is shown, and is no fault of the product. The test is unchanged |
| `hedges_replace_any_two_operators_that_pause_during_a_read` | It reads again during the pause, because the first read can be buffered before the nodes stop | Unchanged. The added read only adds a check |
| A lost leader in one rebuild with 996 nodes; 29 errors in one run of the read path; one redirect loop; timeouts on separate machines | Their logs are lost. Bugs 40, 42 and 56 have such symptoms | Not reproduced, so no cause is shown |
