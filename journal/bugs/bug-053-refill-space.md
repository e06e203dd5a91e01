# Bug 53: nothing warned that a replica's refill would not fit

**Found by** a model tester: `earlier/stress_refill_fails_below_disk_alert`. On a disk that was 82% full, below the alert,
a corrupt replica waited for space without end.

**Cause.** A refill needs twice the state file's size beside the old files. Nothing checked that before the corruption.

**Fix,** taken over from be71e9e. A replica reports a problem in `status` and stays ready. That raises the alert `ProcessProblems`. It first started only when a refill
no longer fitted, and now starts below three times the state file's size, when the file can still grow by a third.
The refill itself still needs the space: deleting the old files first would break I18, since they may be the only right copy.

**Test.** `problem_starts_before_a_refill_no_longer_fits` fails with the earlier threshold.

**Open.** The warning is no fix: the replica still waits for an administrator. No fix was built. The export and the new state
file alone exceed a disk that the old file fills by more than half, so deleting the old files would not suffice, even where I18
allowed it. An import straight from the stream would halve the need, but openraft treats a failed installation as fatal, and a
broken connection must not be.

**The refill** no longer needs that space: see [bug 1622](bug-1622-refill-waits-for-space.md).
