# Bug 1316: a short rebuild can stay with a capped operator (open)

**Found by** a model that repeated `rebuild_omits_an_operator_that_has_capped_its_help` at a load average near 170. In one of eight runs,
5 of 105 MB were restored in 60 s, which is below the cap of 200 kB/s. The scheduler's model is as slow in a quarter of its seeds, if the target's disk is slow.

**Probable cause.** A chain's speed counts for all four helpers. Once the running chains all include the capped operator, the healthy
ones look as slow as it does, and no batch ends to make room for a chain without it. The cluster's logs do not show its choices.

| Tried in the model | Rebuilds under 10 s, of 300 |
|---|---|
| Unchanged | 226 |
| A: a slow operator takes precedence over a slow node | 252 |
| B: a node's sample is that of its fastest chain, not their mean | 222 |
| C: a batch's own speed counts after 2 s | 226 |
| D: a restart is not counted as an attempt | 226 |
| A and B; A, B and C | 266; 271 |

None is a fix, and each would need new measurements on hard disks, so none was kept. A helper could instead report that its cap delays a batch.

**Test.** `target_with_a_slow_disk_always_leaves_a_capped_operator_in_a_short_rebuild` is expected to fail. The cluster test now runs alone.
