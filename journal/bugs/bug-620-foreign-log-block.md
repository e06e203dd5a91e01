# Bug 620: a restore adopted another log's entries from one damaged archive

**Found by** a model tester, as a regression of the fix of [bug 561](bug-561-entries-after-damage.md). With 4 KiB of an earlier incarnation's log in one of five
archives, the restore reported the loss of entries that never existed, or replayed the foreign commands and succeeded.

**Cause.** After damage, the scan adopted every record with a valid checksum and a later index. The checksum binds a record to no file.

**Fix.** It adopts only the consecutive records that end both at the end of the file and at the index that the end marker or the next file gives.
Two logs are compared at the last entry that both can read; they were not compared if one ended inside the other's damage.

**Tests.** `records_of_another_log_inside_damage_are_not_adopted` and `divergence_is_found_if_a_log_ends_inside_the_damage_of_another` failed before.

**Cost.** Entries between two damaged places of one file are not used, nor any after the damage if the file's end is damaged or unknown.
