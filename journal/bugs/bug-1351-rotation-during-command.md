# Bug 1351: a log rotation during root's command stopped the gateway

**Found by** a model tester. The command created the new audit log as root, which the gateway could not open.

**Cause.** The owner was corrected only after the command's first open, and only then was a foreign symbolic link refused.

**Fix.** The writer does both at every open, and a new file has its owner before it has its name.

**Tests.** `file_after_a_rotation_belongs_to_the_owner`, which can fail only as root.
