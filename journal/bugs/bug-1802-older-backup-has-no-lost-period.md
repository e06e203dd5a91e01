# Bug 1802: the restore of a backup from before the finalization had no lost period

**Found by** a model tester. After such a restore, `object restore --to` a time whose writes were lost returned a draft and deleted a key, with exit status 0.

**Cause.** The restore runs at the backup's feature level, which records no lost periods. `accept-loss` raised the level, and did not start one.

**Fix.** Adopting a head of level 10 starts the restore's period, if it has none. A cluster that was never finalized still has no periods.

**Test.** `restore_of_an_unfinalized_backup_has_a_lost_period_once_its_level_is_raised`.
