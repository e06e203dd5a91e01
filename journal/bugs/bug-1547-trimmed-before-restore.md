# Bug 1547: a node kept a segment whose dead row was trimmed before a restore

**Found by** the model that fixed bug 832.

**Cause.** After a restore or a rollback, every segment of an older lease without a row was `Unknown`.

**Fix.** From feature level 10, trimming flags the lease, and its segments without a row stay `Dead`. A row is trimmed only if the lease has ended without a possible loss, so no later loss has a commit under it. Parts that are kept for salvage have a row at that level, and earlier ones belong to leases that are never trimmed.

**Test.** `segment_that_was_trimmed_before_a_restore_or_rollback_stays_dead`.

**Cost.** Rows that were trimmed below level 10 have set no flag.
