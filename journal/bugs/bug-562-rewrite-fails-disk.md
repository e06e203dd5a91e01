# Bug 562: one unwritable sector failed the whole disk

**Found by** a model that read the code. It was shown on the simulated disk, not on a running cluster.

**Cause.** Clearing a damage mark, and the scan of a quarantine, write the record in place ([bug 16](bug-016-failed-sync-adopted.md)). Any error of
that write failed the disk until a restart.

**Fix.** After a media error the record keeps or gets its mark, and a repair or [a copy](bug-621-unwritable-marked-copy.md) replaces it.

**Tests.** `write_error_in_a_rewrite_moves_the_record_and_does_not_fail_the_disk` and
`write_error_in_the_scan_of_a_quarantine_does_not_fail_the_disk` fail without the fix.

**Failed attempt.** Treating a recovery alike made acknowledged records count as damaged after one transient error, which
`random_histories_with_faults_lose_nothing` refuses. A write error in a recovery still fails the disk.
