# Bug 1491: `cache prefetch` reported success after it had evicted objects

**Found by** a model tester. 500 objects of 10 kB did not fit a cache of 6 MB, and the command exited with 0.

**Cause.** The command compared the objects' sizes with the capacity. A cached file is padded, and other reads use the cache too.

**Fix.** The gateway checks at the end that its cache has each segment that it read. The comparison of sizes remains for a segment that is larger than the cache, of which a part stays.

**Test.** `test_prefetch_fails_if_small_objects_do_not_fit`.
