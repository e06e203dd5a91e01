# Bug 1614: busy nodes failed reads of intact objects, also in their middle

**Found by** a model tester, whose reads through six gateways overloaded slow disks. Goodput fell to a quarter, and the errors said that four projections were missing.

**Cause.** A read counted `Busy` as a failure, and ended after four per node within 0.2 s. The disks had by then read its other projections for nothing.

**Fix.** A read keeps its sources, and asks a busy node again with a backoff until `stall_timeout`. It then ends with `SlowDown`.

**Test.** `reads_wait_for_nodes_that_are_busy`.
