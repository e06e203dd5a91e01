# Bug 1607: a rollback undid a finished command unnoticed

**Found by** a model tester. A rollback of two catalog disks lost an `object restore` that had exited with 0. `status` reported nothing, and a lifecycle rule then destroyed the version.

**Cause.** Only its writer knows an unsettled commit. A gateway records its positions on disk, but a command exits.

**Fix.** `object restore`, `object erase`, `object confirm-locks`, `access-key` and `keyring accept-loss` wait for a settled head, and then check that the catalog still has their positions.

**Cost.** One head per command that has changed something. Without a quorum of nodes such a command exits with 1, although its change usually stays.

**Test.** `test_rollback_of_a_finished_object_restore_stops_the_catalog`.

**Second find.** A model tester repeated a command that had failed to settle. It found nothing to change, and exited with 0. Such a command now always waits for a
settled head. For a while it settled its upload lease at the start instead, and another model tester showed that `access-key revoke` then revoked nothing with three operators down.

**Third find.** A command was recognized by the absence of a record, which a gateway with a failing disk shares, so that one used an unsettled lease. A command now says so itself. `receipt_lists_an_upload_whose_lease_a_rollback_has_lost` failed until then.
