# Bug 1548: a rule destroyed a version whose undeletion a rollback had lost

**Found by** a model tester. The undeletion's gateway was down, so nothing paused the rules, and another gateway expired the version.

**Cause.** An undeletion protects a version from a rule, but was acknowledged before it was settled.

**Fix.** In a bucket with rules, the leader also settles a promotion, the enabling of versioning, and every deletion with a version ID. A retry cannot see whether its version was the latest, and the removal of an older one changes which are retained.

**Test.** `undeletions_wait_for_a_settled_head_only_in_a_bucket_with_rules`.

**Cost.** In such a bucket one connection makes at most 20 of these requests a second.
