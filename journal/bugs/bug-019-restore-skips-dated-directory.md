# `catalog restore` skipped archives by their directory

**Found by** a model tester: `restore/restore_skips_dated_directory`. A current archive under `2027-01-08` was ignored, and a stale one restored with exit code 0.

**Cause.** The date parsed as the name of an abandoned version 1 generation. Directories deeper than two levels were skipped too.

**Fix.** A generation's name needs the 16 digits of an incarnation, which every release has written. Every directory is searched to any
depth, also those inside a generation or named `pending`. An unreadable directory or a dangling link is an error.

**Test.** `restore_finds_an_archive_under_any_directory_name_and_depth`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** None.
