# Bug 410: one stopped, one old and one wiped replica left the catalog down

**Found by** a tester, a model.

**Cause.** The log was purged once four voters had it ([bug 39](bug-039-snapshot-without-majority.md)). After a rollback and a wipe
of two of them, three replicas needed a snapshot, which only two could confirm.

**Fix.** The log is kept until every voter has applied it. Bug 39 stays open beyond the limits below.

**Test.** `stopped_replica_catches_up_beside_an_old_disk_and_a_wiped_one` fails without the fix. The test of
[bug 43](bug-043-paused-replica-retains-log.md) now uses a silent learner instead of a paused voter, and still fails without that fix.

**Cost.** While one voter is down, the log grows to `max_log_bytes` or a sixteenth of the file system, whichever is less.

**A second trigger,** from another tester, a model: one follower is paused beyond `retained_log_bytes`, and two others restart. That
script showed the outage before the fix, and passes with it.

Beyond those limits, the third fix of bug 39 covers two replicas that restart with their logs. As separate processes they recovered in 5.5 s, and with release 0.5.0 not within 40 s.

**Open** if both are rolled back, as in bug 39. Expected failure: `two_replicas_restart_beside_one_beyond_max_log_bytes`.
