# `catalog restore` skipped an archive that returned I/O errors

**Found by** a model tester: `restore-skips-unreadable-archive`. A stale archive was restored with exit code 0, beside a failed mount of the current one.

**Cause.** `Path::is_dir` is false after any error.

**Fix.** The search of [bug 19](bug-019-restore-skips-dated-directory.md) fails on a directory that it cannot read.

**Test.** `restore_finds_an_archive_under_any_directory_name_and_depth`, whose last case is a link that cannot be followed.

**Result.** The script passes.

**Cost.** None.
