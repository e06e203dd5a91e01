# Bug 335: one unreadable sector ended every start of a replica

**Found by** a tester, a model, with a bad sector under `replica`, a header of the state file, or a log file.

**Cause.** Only wrong bytes counted as corruption. `EIO` was an I/O error, on which the replica exited.

**Fix.** At the start, `EIO` counts as corruption if six attempts in a second get it, and the device stores and returns a new file after
each. The refill then follows its usual rules: it waits for a confirmed quorum, and keeps the old files until the replica is ready.

**Tests.** `only_a_persistent_error_of_a_working_device_is_corruption` and `unreadable_record_or_log_file_is_refilled`. They were not
run without the fix. The tester's script showed the bug for all three files on 0.4.0, and passes for all three.

**Cost.** One unreadable header copy causes a refill, although the other copy may be intact.
