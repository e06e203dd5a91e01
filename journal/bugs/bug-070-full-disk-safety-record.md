# Bug 70: a full node without a safety record did not start

**Found by** a model tester, in an earlier review: `earlier/node_full_disk_blocks_upgrade`.

**Cause.** The start created the record, and ended at `ENOSPC`.

**Fix.** On a full or read-only disk the facts apply from memory, and each checkpoint tries the creation again. This is the
refused submission's fix.

**Test.** `record_that_a_full_disk_refuses_is_created_later` injects the error through a new parameter, so it was not run without
the fix. The script passes.
