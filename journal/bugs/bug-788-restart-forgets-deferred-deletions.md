# Bug 788: a restart forgot deferred deletions

**Found by** a model tester, in the unreleased fifth fix of [bug 10](bug-010-old-quorum.md). A node restarted while three operators were down, and kept dead projections after their return.

**Cause.** The request for a sweep was only in memory, so the deletions waited for the daily one.

**Fix.** The checkpoint records the request as a last sweep at the Unix epoch, which older releases read as overdue.

**Test.** `deferred_deletion_survives_a_restart` fails without the fix.
