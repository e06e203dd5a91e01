# Bug 1315: load tests failed on refusals that P2 allows

**Found by** a model that repeated the tests at load averages of 120 to 190. Both kinds are 503 "the request was delayed".

| Test | Failed runs | The refused request |
|---|---|---|
| `nodes_are_added_and_drained_*` | 1 of 8 | A PUT of 518 kB that took 62 ms, without a measured stall |
| The two upgrades from 0.6.0 | 3 of 16 | Completions of 180 to 280 ms at a gateway of 0.6.0, beyond the limit of 1 in 100 writes |

**Cause.** The first is inferred. A gateway dates a large upload at the start of a stall of its upload threads that has just ended. Those
have a tenth of the weight of the test's probe, which therefore misses their stalls. The second is in a released binary, which refuses a
contended completion after 100 ms. How many take that long depends on the machine's load.

**Fix.** The probe also reads from the kernel how long each request thread of a gateway has waited for a core. A thread that blocks or
computes adds nothing, so a slow gateway is not excused. Under that load these waits cover 0 to 65% of a test's time, typically a fifth.

They explained few of 0.6.0's refusals, so the upgrades under load now run alone. That includes the one from 0.9.0, which failed
in the same way at a load average near 500. No limit or workload has changed.

**Not chosen.** A second probe thread of low priority waits in another core's queue. Without the limit for 0.6.0, a new catalog that
delays old gateways would pass.
