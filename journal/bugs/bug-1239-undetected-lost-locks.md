# Bug 1239: an unfenced restore, and a bucket that was lost whole, exposed locked data

**Found by** reading. Both were documented limits.

**Cause.** Without a head there were no digests to compare. The catalog knew nothing of a locked bucket that was created after the backup, so a plain one of its name let
an erasure destroy its lost writes.

**Fix.** See [lost locks](../lost-locks.md#without-a-head-and-without-the-bucket).

**Test.** `test_unfenced_restore_protects_older_versions`, `test_plain_successor_of_a_locked_bucket_does_not_expose_its_lost_writes`.
