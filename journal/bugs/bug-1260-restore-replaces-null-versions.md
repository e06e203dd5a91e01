# Bug 1260: a suspension during `object restore` removed null versions

**Found by** a model tester, who suspended versioning after the command's first line. It removed 2,970 of 3,000 objects, and exited with 0.

**Cause.** The command checked versioning once, and then sent ordinary deletions. In a suspended bucket their marker replaces the null version.

**Fix.** It sends `VersionChange::AddDeleteMarker`, for which the catalog checks versioning at the commit, as for a promotion. Below feature level 10
no command has that condition, so a key with a null version is skipped and reported.

**Tests.** `test_suspension_stops_the_restore_and_removes_no_null_version`, `test_null_version_gets_no_delete_marker_before_the_finalization` and
`delete_marker_of_a_restore_needs_enabled_versioning_at_its_commit`.
