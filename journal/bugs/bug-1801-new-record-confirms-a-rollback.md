# Bug 1801: a gateway with an empty `data_dir` confirmed a rollback

**Found by** a model tester. A rollback lost a write, and its gateway died with the catalog. It started once without its disk, and the nodes deleted the write that `status` later said to salvage.

**Cause.** A new or damaged record of acknowledgements has no lost position, and its report counted as complete for every lease of that gateway.

**Fix.** The first report says that the record is new. The catalog then marks that gateway's leases that were open at an unconfirmed restart, and no later report confirms them.
They are treated like those of a gateway that never returns. Other leases, and elections without a restart, are confirmed as before, because a gateway in a container can have a new record at every start.

The first version marked the leases only in the state machine. The tester's script still showed the loss, because the leader's monitor ends a lease by its own list of reports.

It also called every record without a position new. A second model tester showed that a power failure then paused the rules of a hospital with a gateway that only reads,
and that a write and a restart before the first report hid a new record. A record is now new until its first write, which follows that report, as does the first mutation.

**Cost.** If nothing was lost, the hospital's rules still pause until they are put again, and that lease's uncommitted segments stay until an erasure.
An older copy of the record, as in a restored virtual machine, is not detected, and the tester's script shows the same loss with one. A copy from the instant of the catalog's
image agrees with it in everything. One that is older than the lease's last renewal could be recognized, which was not tried.

**Tests.** `record_without_a_position_is_new_until_it_has_been_reported`, `new_record_confirms_no_lease_that_was_open_at_a_restart` and `test_new_record_does_not_confirm_a_restart_of_the_catalog`.
