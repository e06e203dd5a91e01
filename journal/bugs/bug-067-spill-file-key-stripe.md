# Bug 67: spill files left key stripes on the device

**Found by** a model tester: `store/spill_file_escapes_erasure`. 6 to 19 blocks of deleted key stripes remained.

**Cause.** An upload without memory waits in an unnamed file, which was closed without an overwrite.

**Fix.** The first 12 KiB of its blocks stay in memory, and the file has zeros instead. An overwrite at the close would miss a
crash.

**Test.** `spill_file_does_not_hold_the_key_stripe` failed before. The script passes.

**Cost.** 12 KiB of memory per spilled upload.
