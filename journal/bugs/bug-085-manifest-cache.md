# A large manifest was never cached

**Found by:** a model tester, with `datapath/large_manifest_is_never_cached`.

**Cause:** the cache had several shards per core, and an entry must fit in one.

**Fix:** four shards. Concurrent first lookups of one manifest were [bug 810](bug-810-concurrent-manifest-lookups.md).

**Test:** `default_cache_holds_the_largest_manifest` fails without the fix. The script passes.
