# Bug 1613: while an operator was lost, one stalled disk blocked all uploads of a gateway

**Found by** a model tester, who froze one node's file system. Up to 30 of 200 PUTs got `SlowDown`, and up to 41 more took 20 s.

**Cause.** A write gives up an owner early only if it fails a probe, and a probe needs no disk. The waiting uploads filled the gateway's queue.

**Fix.** A node answers a probe with `Busy` while its device has held a request for a second (level 10). The gateway counts it as silent, so it prefers other groups, and moves the segment
if one has a quorum of healthy owners. The answer still counts for the quorum of operators, so a stall of all disks refuses nothing more.

**Test.** `test_uploads_avoid_a_stalled_disk_while_an_operator_is_lost`.
