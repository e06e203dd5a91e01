# Bug 552: a timeout of the clock query confirmed a fast clock

**Found by** a model that read the fix of [bug 450](bug-450-slow-replica-backdates-versions.md). A gateway that was 10 minutes fast and reached only
the leader dated its versions 10 minutes ahead, also for some seconds after the partition had ended.

**Cause.** If two replicas did not answer within 1 s, the gateway's clock counted as correct for 10 s.

**Fix.** A timeout keeps the previous time of two replicas. Without one, a write repeats the query for 15 s and then gets 503: of two
clocks that differ, either can be the wrong one.

**Test.** `timeout_of_the_clock_query_does_not_confirm_a_fast_clock`. With real processes and nftables, the PUT was dated 600 s ahead without the
fix. With it, the PUT got 503 during the partition and the right date afterwards.

**Cost.** Uploads fail on a gateway that reaches one replica only, if its clock becomes over 0.5 s ahead of that one's meanwhile. Reads and deletions do not.
