# Bug 1269: the listed date of an undeleted null version failed its conditional deletion

**Found by** a model tester, in the fix of bug 1262, before its release.

**Cause.** A deletion accepted the date of the write only beside a unique version ID, because an earlier null version may share that second.

**Fix.** It accepts that date for `null` too. From feature level 10, a null version that becomes current again keeps its flag of a shared second, which refuses
such a date.

**Tests.** `test_listed_date_of_an_undeleted_version_satisfies_its_deletion` and `undeleted_null_version_keeps_the_shared_second_of_its_write`.
