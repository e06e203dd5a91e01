# Bug 981: an audit test replaced an extent before the node had loaded it

**Found by** a model's run of the tests at a load average of 200: `node_that_refuses_every_audit_ends_full_redundancy` failed once with
"timeout waiting for the finding". The cluster's logs were not kept. With each `fsync` of the node's group directory delayed by 2 s,
2 of 2 runs failed with that message.

**Cause.** The test, not the product. It restarted a node to close an extent, and then put a directory at the extent's path. A node
reports its checkpoint's watermarks while it loads its groups, so a slow load met the directory and failed. The node then correctly
lowered its watermark, and a finding above a watermark does not count.

**Fix.** A scrub closes the extent instead, so no load runs. The fault, the assertions and the timeouts are unchanged. The test now
also requires full redundancy before the auditor starts. With the same delay, 6 of 6 runs passed.
