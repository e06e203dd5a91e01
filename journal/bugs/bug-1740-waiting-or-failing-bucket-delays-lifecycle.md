# Bug 1740: a bucket that waited or failed delayed the lifecycle rules of all others

**Found by** a model tester (`index_build_delays_changed_rules`): a changed rule applied after 84 to 89 s, when another bucket's index was complete. Reading found the second trigger.

**Cause.** The scheduler awaited each listing, and that of a sealed bucket waits for its index without a timeout. After any failed scan, as of a bucket whose name key is lost,
the whole scheduler slept for a minute.

**Fix.** A listing runs in a task, and after 1 s [the other scans continue](../lifecycle.md#one-scanner). Only the failed bucket waits for its retry.

**Tests.** `test_rules_apply_while_other_buckets_wait_for_their_indexes` and `test_bucket_with_a_lost_name_key_delays_no_other_lifecycle_rule`.
