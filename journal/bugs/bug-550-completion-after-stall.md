# Bug 550: a completion counted projections that were lost before its commit

**Found by** a model that read the code. Two owners of a part were wiped after CompleteMultipartUpload had confirmed them, and before it
had stored its own segment. It succeeded with four projections of that part.

**Cause.** The check of [bug 15](bug-015-restored-acknowledgement.md) covered only the new segment, whose storage can take many seconds.

**Fix.** Each commit confirms the parts again, concurrently with the new segment. The first confirmation stays, so that a completion
which is refused for its parts leaves no record that salvage would find.

**Test.** `completion_is_refused_if_its_part_loses_two_projections_before_the_commit` fails without the fix. It runs the client library
against real nodes; the interval was not hit through a gateway process.

**Cost.** A completion takes one more catalog query and one more round of requests to its parts' nodes.
