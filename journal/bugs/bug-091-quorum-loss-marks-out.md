# Bug 91: a loss of the quorum marks healthy nodes out

**Found by** a model tester (`catalog/quorum_loss_marks_out_healthy_nodes`). After a pause of three followers, healthy nodes lost
their groups.

**Cause.** The leader closed the report streams, and its monitor counted that time as the nodes' silence.

**Fix.** The monitor ends with the quorum, and a new one starts when that returns.

**Test.** `leader_without_a_quorum_ends_its_monitor` fails without the fix. The script passes.
