# Bug 880: the retry of a revocation filled disks that held deleted objects

**Found by** a model tester, in the fix of [bug 845](bug-845-balancing-overfills-nodes.md). Disks were 80% full, and a third of the objects were in their grace period.
`revoke node` stopped at 90%, the monitor's retry moved the rest, and all writes failed.

**Cause.** `check_data_fits` counted only live data. Drains and replacements share it.

**Fix.** A node that gains data must also fit that data beside its reported `used_bytes`. Only the leader's plan changes. An ordinary mark-out keeps its own check
of the operator's total. A restored catalog skips the new check ([bug 930](bug-930-restore-refuses-replacement.md)), and so keeps this bug.

**Tests.** `retry_of_a_revocation_counts_used_bytes` and `drain_counts_used_bytes` fail without the fix.

**Cost.** A drain, or the rebuild of a revoked node's groups, can have to wait for the end of `grace_period`.

**Open.** A node's use is the greater of its estimate, which lacks deleted data, and `used_bytes`, which lacks groups that it has yet to copy. So a second plan during the copy
grants the same space again. No fix was tried: adding all incomplete groups to `used_bytes` would count a group with one irreparable segment twice, forever.
Expected failure: `second_plan_counts_uncopied_groups_beside_deleted_data`.
For restored catalogs it is `drain_in_a_restored_catalog_counts_used_bytes`. A fix needs to know which part of `used_bytes` a plan would count twice, and nodes do not report that.
