# Bug 1470: the stall probe excused small writes by the waits of upload threads

**Found by** a model that measured the probe of [bug 1315](bug-1315-stall-probe.md).

**Cause.** That bug's inference was wrong. Only a body of 1 MiB or more moves to the upload threads, so they cannot have delayed its PUT of 518 kB.
Their low priority still made them report most of the stalls. Eight runs, with four clusters and 12 busy loops on 8 cores, had 18 refusals:

| Probe | Share of a test's time that counts as a stall | Refusals that it explains |
|---|---|---|
| Its own thread, as before bug 1315 | 0% | 0 |
| **Also the gateways' foreground threads** | 0 to 5% | 1 |
| Also their upload threads | 10 to 28% | 3, two of them by coincidence |

**Fix.** Upload threads count only in the one test that overwrites a key with 1 MiB. Foreground threads still count: the kernel has measured their wait,
and a pause of one is the remaining explanation for that PUT. Its refusal did not recur, so that is again an inference.

**Test.** None; the table's runs recorded all three probes at once.
