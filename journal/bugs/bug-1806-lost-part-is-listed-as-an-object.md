# Bug 1806: `status --unrecoverable` listed a lost part as the object of its key

**Found by** a model tester. After the object was uploaded again, its key was still listed, so the runbook led to the deletion of an intact object.

**Cause.** An object and an unfinished upload had the same kind of line.

**Fix.** An upload's line is marked, and the runbook says to abort it.

**Test.** `status_names_objects_and_uploads_with_unrecoverable_segments`.
