# Bug 982: a test restarted a node whose data directory was still locked

**Found by** a model that ran the tests of `coravel-node` with paused threads and processes:
`node_exits_if_nothing_is_mounted_at_its_registered_mount_point` failed in 3 of 76 runs with "another process has locked it".

**Cause.** The fixture runs nodes in the test's process, where a disk thread can hold the lock after its node has ended.
`stop_process` waited for the lock, and `wait_for_exit` did not. A real process releases the lock when it exits.

**Fix.** Both wait. The test is unchanged.
