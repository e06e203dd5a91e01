# Bug 1401: repair nearly stopped behind full links

**Found by** a model tester. With reads filling links of 20 Mbit/s with queues of 300 ms, a node restored 2 segments in 4 minutes.

**Cause.** A link timed out when no *whole* message had arrived for 20 s. Each helper forwards only whole messages, so the first one crosses four links in turn, and at 50 kB/s that takes longer.
The target then blamed a healthy helper, discarded what was under way, and went on with one batch at a time.

**Fix.** Bytes of a large message from the sender count as progress. A helper that waits for its own predecessor says so in a `Waiting` notice, from feature level 10.
A sender can feign both, so one message may take eight timeouts at most. The number of priority batches falls only after a real timeout.

**Tests.** The simulation's `repair_on_slow_links_does_not_time_out`, and `wait_ends_one_timeout_after_the_last_progress_and_after_eight_at_most`.
