# Bug 1611: `cache prefetch` accepted a segment of which only the last stripes were cached

**Found by** a model tester, with an object slightly smaller than the cache.

**Cause.** The check of [bug 1491](bug-1491-prefetch-after-eviction.md) asked for any stripe. A segment that is evicted during its read gets a new entry without its first stripes.

**Fix.** One tier must have every stripe. In memory they are counted, and a file must have its key stripe and no hole.

**Test.** `test_prefetch_succeeds_only_if_the_whole_object_is_cached`.
