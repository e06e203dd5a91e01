# Bug 561: a restore ignored an archive's entries after a bad sector

**Found by** a model, from a lead on [bug 320](bug-320-bad-sector-discards-archive-log.md). Two hosts' archives each had one unreadable sector, at
different entries of one log file. Together they held every entry, but the restore refused, and would have lost 92 of them with `--accept-loss`.

**Cause.** The scan of a file ended at its first damage.

**Fix.** For an archive it also uses the records between the last damage and the end of the file. A first form used every later record, which was [bug 620](bug-620-foreign-log-block.md).
The first damaged entry is never taken from that file, so one archive alone restores what it did before.

**Tests.** `entries_after_damage_in_the_same_file_stay_readable` and `archives_with_damage_at_different_entries_of_one_log_file_are_combined` failed
before. Real read errors were tried with a script only, on ext4 over a faulty device: it now restores 300 of 300 objects.
