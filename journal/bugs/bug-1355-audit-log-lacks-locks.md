# Bug 1355: the audit log could not tell which locks a restore had lost

**Found by** a model tester. The manual names the log as the source, but a 10-year and a 1-day retention had equal records.

**Cause.** A record had no field for a lock.

**Fix.** `lock` has the values of a write's headers, a retention, a hold and a default retention. A second tester found that the first fix omitted a bucket's own Object Lock.

**Tests.** `test_audit_log_has_the_values_of_each_lock`.
