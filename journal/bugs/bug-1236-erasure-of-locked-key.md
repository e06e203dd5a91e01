# Bug 1236: erasing a locked key made an old version current

**Found by** a model tester. After a 45 s outage of the catalog, the command deleted only the newer of two versions, and named no lock.

**Cause.** The command judged a retention by its date, and the catalog also by its duration, which an outage extends. The deletion skipped only the locked version.

**Fix.** The listing has the wall-clock time at which the duration will have elapsed. From level 10 the deletion keeps all versions of a key if one is locked, which also
covers a hold that follows the listing.

**Test.** `listing_has_the_end_of_a_retention_that_an_outage_has_extended`, `lock_that_follows_the_inventory_keeps_its_key_whole`.

**Rejected.** A verdict "locked" in the listing: a query has only the time of the last command, which is arbitrarily old in an idle catalog. **Remaining.** A key with
over 1,000 versions takes several commands, so a hold that is set meanwhile may find the oldest ones deleted. No older version becomes current.
