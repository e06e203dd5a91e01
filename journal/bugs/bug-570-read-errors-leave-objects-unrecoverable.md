# Bug 570: readable objects stayed listed as unrecoverable after read errors

**Found by** a model tester. With two operators down, a third's extents gave `EIO` for 15 s. Afterwards all 40 objects were readable, and
`status --unrecoverable` listed them until a scrub.

**Cause.** The fix of [bug 440](bug-440-intact-copies-stay-unrecoverable.md) never verified a copy again after one failure.

**Fix.** It does, after a delay that doubles up to 10 minutes.

**Test.** `copy_counts_as_stored_again_after_read_errors_that_outlast_a_verification` failed before. The tester's script passes.

**Cost.** A corrupt copy that cannot be repaired is read every 10 minutes.
