# Creating many buckets was quadratic

**Found by:** a model tester, with `earlier/stress_bucket_creation_is_quadratic`.

**Cause:** each creation listed the hospital's buckets to check their limit.

**Fix:** the count is kept in memory from the first creation on.

**Test:** the script, whose ratio is now 1.0. `bucket_limit_follows_creations_deletions_and_an_imported_snapshot` checks
the count, not the time.
