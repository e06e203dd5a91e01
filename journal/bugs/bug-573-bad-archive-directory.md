# Bug 573: a bad sector in a generation's directory failed every restore

**Found by** a model tester. The restore failed with `--accept-loss` too, and named only the `--from` path.

**Cause.** walkdir gives no path for an error of `readdir`, so the exemption for a generation's log never applied.

**Fix.** The search tracks the directory that it lists. An unreadable generation or log counts as damage; any other directory still fails the restore.

**Test.** `bad_archive_directory` fails without the fix.
