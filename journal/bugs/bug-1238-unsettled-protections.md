# Bug 1238: two protective requests were acknowledged before they were settled

**Found by** reading, for a retried CreateBucket, and by a model tester, whose rollback revived a tag that a self-copy had replaced. A lifecycle rule then deleted the
object.

**Cause.** The leader waited only after a success, but a retry of CreateBucket is refused with `BucketExists`, which the gateway turns into 200. A self-copy is a
`PutObject`.

**Fix.** `BucketExists` and `NoSuchBucket` wait too. So does a `PutObject` that is conditional on a version with tags, in a bucket with rules.

**Test.** `test_retried_creation_of_a_locked_bucket_needs_a_settled_head`, `tags_wait_for_a_settled_head_only_in_a_bucket_with_rules`.

**Cost.** The catalog cannot tell a self-copy from a PUT with `If-Match`, so that waits too.
