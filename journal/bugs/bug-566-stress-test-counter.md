# Bug 566: the stress tests waited for a counter that omits some repairs

**Found by** a run of `five_thousand_repairs_per_target_survive_paused_helpers` at a load average of 240 on 32 cores. The targets stored all 21,000
projections within 28 s, but the test waited in vain, because the counter of restored attempts stopped at 20,993.

**Cause.** By the code, an attempt that is aborted as slow during its commit still stores its projection, and the next attempt finds it there.
Neither counts as restored. The aborted attempts of that run were not recorded.

**Fix.** Where the counter is short, the tests count the projections on the targets' disks. Their limits and workloads are unchanged.
