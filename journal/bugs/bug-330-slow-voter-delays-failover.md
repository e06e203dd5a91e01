# Bug 330: a failover that needs a slow voter took about 30 s

**Found by** a model tester (`slow_voter_delays_failover`), with two followers whose fsync takes 1.2 s.

**Cause.** A candidate's timeout grew only with its own disk's latency. It started election after election, and each queued another
vote on the slow voters. They also stored the winner's vote twice, the second time with the flag `committed`.

**Fix.** Replicas report the latency of their last append, and the timeout includes that of the slowest voter that a quorum needs. The
flag alone causes no write: openraft uses it after a restart only for a lease, on which no read relies.

**Tests.** `election_waits_only_for_the_slow_voters_that_it_needs` and `each_candidate_is_stored_once` cover the two parts. The script's
gap in reads was 10.9 s with the first part alone, and 7.9 s with both, which passes. Writes resumed after 12 s: each commit on those disks takes 2.4 s.

**Costs.** One optional field in disk reports. Beside such disks, an election whose candidate dies is repeated up to 20 s later.
