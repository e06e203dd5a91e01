# Bug 1316: a short rebuild could stay with a capped operator

**Found by** a model that repeated `rebuild_omits_an_operator_that_has_capped_its_help` at a load average near 170. In one of eight runs,
5 of 105 MB were restored in 60 s, which is below the cap of 200 kB/s. The scheduler's model was as slow in a quarter of its seeds, if the target's disk was slow.

**Cause.** A chain's speed counts for all four helpers, so a healthy node whose only chain includes the capped operator looks as slow as that does. Three rules then failed:
the healthy node was taken for the slow one; the replacement's speed came from the chain that it was to replace; and a target with a slow disk took every wait for a queue.

**Fix.** A helper [reports](../helper-reports.md) what its cap or its disk's queue will cost a batch, and the target no longer guesses from its own disk. A slow link is not
reported, so the other two rules changed too.

| In the model, with an operator that reports nothing | Rebuilds under 10 s, of 300 |
|---|---|
| Unchanged | 226 |
| Earlier attempts, not kept: an operator takes precedence over a node; a node's sample is its fastest chain's; both | 252; 222; 266 |
| Earlier attempts, not kept: a batch's own speed counts after 2 s; a restart is no attempt | 226; 226 |
| Restarts for the [required rate](../repair-deadline.md), with or without the rule for slow disks | 284 |
| Also: the shares of a node and of its operator are multiplied | 298 |
| Also: starved batches give no samples | 299 |
| Also: a replacement's node has at least a quarter of its operator's speed | 300, and 3,000 of 3,000 |

The slowest of the 300 takes about 2.2 s without a report, 1.9 s with one, and 1.9 s with that operator stopped.

**Tests.** `target_with_a_slow_disk_always_leaves_a_capped_operator_in_a_short_rebuild`, with its seeds and limit unchanged, and
`operator_that_reports_its_cap_delays_a_short_rebuild_like_a_stopped_one`.
