# Bug 450: one replica's slow clock backdated every gateway's versions

**Found by** two model testers, in the unreleased second fix of [bug 23](bug-023-clock-skew.md). After a catalog outage, `If-Modified-Since` got
a wrong 304, and `aws s3 sync` skipped an overwrite.

**Cause.** A gateway took the earlier of its own clock and that of the one replica that answered.

**Fix.** If that replica is over 0.5 s behind, the gateway asks two replicas and takes the later time as its bound.

**Test.** `test_one_slow_replica_dates_no_version_in_the_past` fails without the fix.

**Cost.** While the clocks differ, the writes that start at one moment in every 10 s wait for two more queries, at most 1 s.
Two slow replicas can still backdate versions. [Bug 552](bug-552-clock-query-timeout.md) followed.
