# The long tests of release 0.10.0

`scripts/test-long` has still not run as a whole.

## Early runs

These parts ran once each, with development builds on tmpfs, at load averages of 35 to 300.

| Part | Commit | Result |
|---|---|---|
| `twenty_thousand_segments_with_default_settings_*` | e1a25e69; about 6d077e7d | Passed. 21,000 segments with default stripes and buffers went through a pause of 30 s, and the largest node had 144 and 110 MiB, of a limit of 256 |
| `full_segments_with_default_settings_*` | e1a25e69 | Passed, at 165 MiB |
| `repairs_of_default_stripes_*` | e1a25e69 | Its expected failure remains: 1.9 MiB per repair with a raised `max_buffer_bytes` |
| `segments_with_four_projections_*_starved`, `distant_reads_*`, and the three ignored tests of the catalog | e1a25e69 | Passed |
| `rebuild_finishes_while_background_threads_are_starved` | 0.9.0 and later | **Failed in all 9 runs**, at 0.7 to 4.8 MB/s |
| Simulated seeds | 7fcb40b0 | 46 passed, and none failed |

The failing test needs 3.5 MB/s from two cores that it shared with compilers, so it needs a run on an idle machine. In one run, 833 of 987 attempts were restarted as slow or
preempted after 2 s without data. But a run without either was no faster, so these runs did not establish the cause. A later run on idle cores did: it is [repair's CPU weight](repair-weight.md).

**Not run:** `twenty_thousand_repairs_*`, `five_thousand_repairs_*` and `thousand_nodes_*`, which need 25 GB or more and an idle machine; the history checker's seeds; `test_rebuild_latency.py`; the machines' and the runbook's tests.

## The stages, one by one

Release builds, on a share of about 8 of 32 cores, at load averages of 100 to 930. New buckets have plain names in cd4b2976, and sealed ones in 923a099c. "Sealed" is cd4b2976 with only that change.

| Stage | Builds | Result |
|---|---|---|
| Simulated seeds 1 to 400 | 193 on cd4b2976, 207 on 923a099c | All passed, in 42 s on average |
| The history checker's seeds 1 to 56 and 183 to 200 | 16 on cd4b2976, 18 sealed, 40 on 923a099c | 73 passed, in about 100 s each. Seed 13 timed out |
| The catalog's three ignored tests, and `reads_continue_after_uploads_*` | cd4b2976 and 923a099c | Passed, in 47 and 34 s |
| `repairs_of_default_stripes_*`, `repairs_of_full_segments_*`, both `*_with_default_settings_*` | cd4b2976 and 923a099c | Passed, in 72 to 312 s. A repair of default stripes took up to 893 KiB |
| Both `*_starved` tests, and `distant_reads_*` | Sealed and 923a099c | Passed. The starved rebuild ran at 4.6 MB/s |
| `five_thousand_repairs_*` | Sealed twice, 923a099c once | **Failed in all three** |
| `repair_keeps_its_minimum_rate_on_overloaded_links` | cd4b2976, a development build | Its expected failure, in 83 s |
| `long_known_issues.py` | Sealed | Four expected failures, in 8 minutes. The stored objects were right |
| `tests/machines`; the runbook's 17 tests | cd4b2976 and sealed | Passed, in 3 and 5 minutes |

Neither failure showed a loss or a wrong answer, and neither cause is established.

- **Seed 13.** At a load of 900, a scrub exceeded its 60 s. The five undamaged nodes needed 56 s for 2.5 MB each, and the damaged one was still advancing through its groups. The seed passed twice on 923a099c, at about 400.
- **`five_thousand_repairs_*`** had 28 nodes on 8 CPUs that other work shared. One run did not reach the pause. In the others, the repairs with four helpers were unfinished after 60 s, and the targets called running helpers unreachable.
  That fits a lack of CPU time, but a regression is not excluded: the test last passed for 0.6.0, and a run with 0.9.0's binary did not reach the pause either. It needs an idle machine.

## On a quiet machine

One run each, with the release build of f55b400b, at load averages of 12 to 31.

| Test | Result |
|---|---|
| `five_thousand_repairs_*` | Passed, in 185 s |
| `twenty_thousand_repairs_*` | **Failed** in its third pause, that of a whole operator. The targets counted all 21,000 projections as restored, and still had 77 attempts in flight after 60 s, under the test's rate ceiling. The cause is not established |

**Not run:** `thousand_nodes_*` and `test_rebuild_latency.py`, which need the whole machine.
