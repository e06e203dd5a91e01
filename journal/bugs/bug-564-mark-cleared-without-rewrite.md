# Bug 564: a damage mark was cleared without the rewrite

**Found by** a model tester that read the code. It was shown on the simulated disk.

**Cause.** If the rewrite's own read failed, it wrote nothing and succeeded. An unreadable record, or one that was not durable, then counted as stored.

**Fix.** The rewrite fails unless it has written the record.

**Test.** `read_error_before_the_rewrite_keeps_a_damage_mark` failed before.
