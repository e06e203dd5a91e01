# Bug 1261: `object restore` selected a null version that was written after its time

**Found by** a model tester, who deleted and undeleted a key 17 times, and then replaced its null version.

**Cause.** A period that overflows its version's row stores the version's name, and every later null version has that name too.

**Fix.** The version must also have been written by the requested time.

**Test.** `test_later_null_version_does_not_count_as_the_replaced_one`.
