# Bug 1311: the `faketime` command failed after earlier clock tests

**Found by** a model tester: 34 of 3,000 calls failed with "sem_open: File exists" after an hour of clock tests.

**Cause.** The tests ran `faketime` only to print its library's path. The command creates a semaphore that is named after its PID, and a
killed process with the library preloaded leaves one behind. A later process with the same PID then fails.

**Fix.** The tests search `/usr/lib*` for the library. The library itself continues without the semaphore.

**Test.** With a semaphore under the shell's PID, `exec faketime` fails, and `exec env LD_PRELOAD=... date` prints the shifted date.
