# Bug 225: a failed directory sync could lose another group's name

**Found by** the store's crash model in the refused submission, whose appends had a wider window. Here only the test below shows it.

**Cause.** New groups sync `projections` concurrently. A sync that fails can lose a name for which another then succeeds, and that
group could go on before the failure was recorded.

**Fix.** Each such sync waits for the results of those that it overlapped.

**Test.** `directory_sync_fails_with_a_failed_sync_that_it_overlapped` failed before.
