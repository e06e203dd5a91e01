# Bug 1042: a clock step during a delayed overwrite dated it in the future

**Found by** a model tester, in the fix of [bug 951](bug-951-delayed-commit-backdates-version.md). The gateway's clock stepped 600 s forward during a partition. No release has it.

**Cause.** The second date came from the wall clock, which had not been compared with the replicas' since the step.

**Fix.** The second date is the first plus the elapsed monotonic time.

**Test.** `delayed_overwrite_date` usually fails without the fix; it depends on a race.
