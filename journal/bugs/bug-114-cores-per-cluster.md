# Bug 114: the tests' cores per cluster were doubled after failures

**Found by** a model that read the history. With two cores per cluster, killed processes did not exit in 30 s, and real seed
7200003 timed out in a scrub.

**Cause and fix.** Threads under `SCHED_IDLE` starved: [bug 31](bug-031-idle-cpu-class.md).

**Check.** Real seeds 7200001 to 7200010 all pass on a development build, each pinned to two cores that other work shared
(load average 40 to 230 on 32 cores). 7200003 passed twice.

**Not restored.** `scripts/test` keeps four cores per cluster, because a history uses 3.1 on average. With two,
starved helpers look unreachable, which breaks the set-up of other tests ([bug 118](bug-118-inferred-causes.md)).
The real seeds of `scripts/test-long` run at two cores per cluster.
