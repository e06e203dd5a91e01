# Bug 1041: a leader with a slow clock does not notice a delayed overwrite (open)

**Found by** a model tester, as a gap in the fix of [bug 951](bug-951-delayed-commit-backdates-version.md). The leader's clock was 30 s slow at its election.

**Cause.** The gateway estimates `sent_unix_ms` from any replica's wall clock, and the leader compares it with its own, without its steps since the election.

**No fix was built.** The gateway would have to learn the leader's time, for example from the replies to its commands.

**Test.** `overwrite_is_dated_in_the_second_of_its_commit_by_a_slow_leader`, expected to fail.
