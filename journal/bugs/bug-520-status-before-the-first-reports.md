# Bug 520: after a silent leader failure, `status --unrecoverable` listed every object

**Found by** a model tester. From 1.5 s to 3.2 s after the leader was paused, the command listed 20 of 20 readable objects without a warning,
`readable` was false, and `operator replace` was refused.

**Cause.** A new leader waited 1 s for the nodes' reports. A node needs over 3 s to abandon its stream to a silent leader, and counted as down until then.

**Fix.** The leader waits up to 4 s, the default `report_timeout`. The limit is a constant, because the nodes' timeout is one too.

**Test.** `new_leader_awaits_a_node_that_has_not_detected_the_election` got both answers after 1.6 s before the fix.

**Cost.** While a node is down, the status and its metrics arrive 4 s after an election instead of 1 s. Reads and writes do not wait.
A node that needs longer still counts as down, as it does at any other time.
