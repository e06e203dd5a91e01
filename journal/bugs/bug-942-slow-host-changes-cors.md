# Bug 942: the slower of two hosts cannot change the CORS rules of a bucket that the other just created (open)

**Found by** a model tester, in the fix of [bug 921](bug-921-queued-cors-after-bucket-deletion.md). The hosts shared an access key, an address and their software, and their clocks differed by 2 s or more.

**Cause.** They count as one client, as for objects ([bug 340](bug-340-queued-write.md)), so the request equals a queued one.

**Open.** The fix stays, because the 503 ends when the slower clock catches up. `slow_host_changes_cors` is expected to fail.
