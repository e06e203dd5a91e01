# Bug 1765: a rollback lost the enabling of versioning, and later writes destroyed versions

**Found by** a model tester. Two catalog disks were rolled back after PutBucketVersioning. An overwrite and a deletion then removed objects that had long been settled.

**Cause.** The request waited for a settled head only in a bucket with lifecycle rules.

**Fix.** It always waits.

**Cost.** One head, and the request needs half of the nodes of four operators.

**Test.** The last operation of `undeletions_wait_for_a_settled_head_only_in_a_bucket_with_rules`.
