# Bug 1549: a slow catalog clock took away the day of a write after a rule's `Date`

**Found by** a model tester: the object expired 30 s after its write.

**Cause.** The gateway decided by the version's date alone whether it was written after the `Date`.

**Fix.** The expiry carries the age of a late write, which the catalog requires if the writing gateway's clock had passed the `Date`.

**Test.** `slow_date_clock_leaves_a_day_to_a_write_after_the_date_of_a_rule`.
