# Bug 871: release 0.5.0 calls an intact archive of level 6 damaged

**Found by** a model tester, as a regression of bug 640's second fix. With `--accept-loss`, 0.5.0 then dropped every commit since `upgrade finalize`.

**Cause.** It ignores salted file names, and the entry that raises the level was in such a file.

**Fix.** A log keeps its format. So 0.5.0 reads that entry, or a snapshot of level 6, and refuses the level.

**Test.** `reopened_log_keeps_its_file_and_its_salt`. The script passes.
