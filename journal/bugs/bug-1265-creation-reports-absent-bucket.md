# Bug 1265: CreateBucket got 404 beside a DeleteBucket

**Found by** a model tester: a fifth of the creations with `sealed-names`.

**Cause.** After `BucketExists`, the gateway read the bucket to compare its form and its lock, and a deletion could come between.

**Fix.** The creation keeps its ticket until that read, so the deletion waits. If the ticket has ended early, the answer is 503. One read serves both comparisons.

**Test.** `test_creation_beside_a_deletion_does_not_report_an_absent_bucket`.
