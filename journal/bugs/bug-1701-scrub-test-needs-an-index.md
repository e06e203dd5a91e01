# Bug 1701: a scrub test damaged an index that might not exist

**Found by** a model, with a build that delays a random quarter of the message types by up to 100 ms. The test failed in 4 of 7 runs, and in 11 of 12 with three of those seeds.

**Cause.** `scrub_restores_an_absent_projection_beside_an_unreadable_quarantine` expected a node's shutdown to write the group's index. The final checkpoint does that only if the state has changed,
and an upload changes no watermark. So the test passed only if no checkpoint ran between the group's completion and the shutdown. The node was right: a scan finds the record.

**Fix.** The test advances the watermark after the upload. It then passed 25 runs, 20 of them with the seeds that had failed.
