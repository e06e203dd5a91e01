# Bug 1267: a queued PutObject landed in a bucket that its client had deleted and created again

**Found by** reading: it was the limit of the fix of bug 921.

**Cause.** A write compared its signed date only with those of its key. The bucket's date was of no use, because every change of a setting advances it.

**Fix.** From feature level 10, a deletion stores its signer's date apart, and every request in a successor must follow it.

**Test.** `write_that_was_signed_before_a_deletion_stays_out_of_the_next_bucket`.
