# Bug 1403: a full node fetched and discarded its backlog

**Found by** a model tester. Each link of the chain carried 20 MB/s without end, under a limit of 1 MB/s, and nothing was restored.

**Cause.** The target checked for space at a projection's first block, when the helpers had already filled their windows. It retried every 10 s.

**Fix.** It checks before the request, and requests only the projections of the batch that fit together. The others are retried locally.
A disk that reports free space and still refuses writes is not covered: those transfers repeat, within `max_bytes_per_second`.

**Test.** `full_target_fetches_nothing_until_it_has_space`.
