# Bug 1263: the date of a vanished version confirmed a cached copy and a range

**Found by** model testers, after a restore that lost an overwrite, and in a sealed bucket that was created again within a second. `If-Modified-Since` got 304,
and a resumed download joined two versions.

**Cause.** A condition accepted any date after the version's, and a shared second was known only from the key's own row or marker. A restore loses that row,
and a sealed bucket stores the key under another name. A rollback had the same fault.

**Fix.** The lookup reports [which dates are ambiguous](../version-dates.md#dates-that-confirm-nothing).

**Tests.** `test_date_of_a_version_that_a_catalog_restore_has_lost_confirms_nothing`, and state_machine/ambiguous_dates.rs.
