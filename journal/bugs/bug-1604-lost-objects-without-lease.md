# Bug 1604: without a lease, `status` counted unreadable segments but named none of their objects

**Found by** a model, while it fixed false losses without a lease.

**Cause.** The names were searched only if the count of failed repairs was positive, and no repair runs without a lease.

**Fix.** They are also searched if a segment is known to be unreadable. The text form still shows only the missing lease, which must be resolved first.

**Test.** `outage_is_listed_and_logged_without_a_lease`.
