# Bug 1542: lifecycle rules stopped with 8,000 buckets

**Found by** a model tester (`many_buckets_stop_lifecycle`).

**Cause.** The progress of all buckets exceeded the 1 MiB of a setting. Each change of rules also listed all buckets' rules.

**Fix.** The progress is [bounded](../lifecycle.md#one-scanner), and a change reads only its own bucket.

**Test.** `test_rules_apply_with_thousands_of_buckets`, `progress_of_the_most_buckets_fits_in_a_setting`.
