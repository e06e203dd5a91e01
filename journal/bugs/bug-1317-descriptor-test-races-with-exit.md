# Bug 1317: a descriptor test raced with a replica's exit

**Found by** a model, in one run at a load average of 200: `gateway_and_catalog_survive_exhausted_descriptors` failed with "catalog4 exited during startup".

**Cause.** The test was wrong. It allows the leader to stop when it cannot open its log's marker, and then starts every process that is not running. The leader
was still stopping, so it was not started, and its exit counted as a failed start.

**Fix.** The test waits until the leader is ready or has exited, and starts it only then. It still allows one exit, and none of the gateway.
