# Bug 1031: a test required the exit message of 0.2.0 to be its last line

**Found by** `.ci/run`: `process_that_is_too_old_for_the_cluster_exits_and_says_why` failed once.

**Cause.** The test was wrong. Another thread of the 0.2.0 gateway logged its keyring after the error, and that binary cannot change.

**Fix.** The test requires the same message in the last line that is not an INFO or WARN event.
