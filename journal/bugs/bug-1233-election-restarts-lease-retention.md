# Bug 1233: each election restarted the retention of a dead gateway's uploads

**Found by** a model tester, by reading.

**Cause.** The leader timed `grace_period` on its own clock. With an election every day, the uploads stayed for good.

**Fix.** From level 10 the marker has the catalog's time, which does not count outages. The short timers of open leases still restart, so that a gateway has time to
renew.

**Test.** `new_leader_does_not_restart_the_retention_of_an_expired_lease`.
