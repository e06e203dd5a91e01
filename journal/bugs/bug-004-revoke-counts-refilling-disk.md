# `revoke` counted a refilling disk as complete

**Found by** two model testers: `repair/revoke_counts_refilling_disk_as_complete` and `upgrade/revoke_counts_refilling_disk`.
With one operator lost and another's disk refilling, `revoke` of a third succeeded, and most objects were lost for good.

**Cause.** An owner counted as complete if its watermark reached its assignment's epoch, which usually predates all data.
Previous owners counted if they were merely up.

**Fix.** An owner counts only if it can name everything that it lacks. Each named segment must remain on four owners. With
exactly four slots left, so must each segment that they have yet to list, by its acknowledgements. Previous owners do not count.
Refusing whenever an owner lacks any segment would have made `--force` routine under writes.

**Tests.** `revocation_does_not_count_a_refilling_owner`, `revocation_counts_the_projections_of_each_missing_segment` and
`revocation_counts_only_the_acknowledgements_of_an_unlisted_segment`. One assertion of
`revocation_that_leaves_a_group_under_four_slots_is_refused` relied on a previous owner, and now expects a refusal.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** During two operators' moves of a group, a revocation in it waits for them or needs `--force`.
