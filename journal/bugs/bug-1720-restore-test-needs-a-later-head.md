# Bug 1720: a restore test did not wait for a head after its backup

**Found by** a model that repeated the S3 tests. `test_object_restore_refuses_a_time_whose_writes_may_be_lost` waited 60 s for the advice to run `catalog accept-loss`, in 1 of 12 runs.

**Cause.** A restored catalog asks for that command only if a node has a head that the backup lacks. The leader sends a head once a second, and the test killed the replicas
less than a second after its backup. `wait_for_full_redundancy` does not wait for a head. So the failure is likelier on an idle machine.

**Fix.** The test was wrong. It now sends a settled request before the restore, and so does `test_finished_large_request_does_not_cover_other_lost_writes`, which relied on the duration
of 520 PUTs. The other callers of `restore_catalog` already had a settled request, or a wait of over a second.

**Test.** The same ones. With no delay between the backup and the restore, the advice was missing in 3 of 3 runs, and in none of 3 with the settled request.
