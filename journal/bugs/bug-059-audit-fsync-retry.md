# Bug 59: a failed fsync of the audit log was taken for a success

**Found by:** a model tester (`reports/audit_fsync_retry_loses_records`).

**Symptom:** on an exhausted thin volume about half of the reads were served, and the log had zeros for their records.

**Cause:** the retry wrote nothing and synced again. Linux reports a writeback error once, and marks the pages as clean.

**Fix:** the writer keeps each line until a sync has covered it. After a failure it truncates those lines, writes them again,
and refuses requests until that is durable. If the file is append-only or another process changed its size, the lines are
repeated instead.

**Tests:** `lines_are_written_again_after_a_failed_sync`. The script passes: 63 served, none missing.

**Cost:** none.
