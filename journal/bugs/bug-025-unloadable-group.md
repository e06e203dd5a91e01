# Bug 25: an unloadable group counted as complete

**Found by** a model tester: `store/corrupt_extent_inode`. One flipped bit in an inode made 18 projections unavailable under
`full_redundancy`, and nothing repaired them.

**Cause.** A failed load was only logged. Repairs need the same load.

**Fix.** The first failure reports the group as damaged, which lowers its watermark. `EBADMSG` and `EUCLEAN` fail the disk at once,
and `EIO` after a minute of retries. Treating the extent as absent was rejected: a later compaction would delete it.

**Test.** `unloadable_group_is_reported_once_and_fails_the_disk_after_a_minute` failed before. The script passes.

**Cost.** One corrupt inode now stops the disk's writes until the file system is checked. Its other groups stay readable.
