# Bug 1266: a write key deleted the sealed successor of a plain bucket

**Found by** a model tester, who raced eight deletions against the bucket's conversion.

**Cause.** The gateway read the form before the deletion had a ticket. A bucket's form never changes, but its name can pass to another bucket.

**Fix.** `DeleteUnconfigured` has `requires_plain_names`, which the catalog checks. Below feature level 10, the gateway requests the ticket before it reads the
form, so a later conversion waits.

**Test.** `deletion_that_requires_plain_names_keeps_a_sealed_successor`.
