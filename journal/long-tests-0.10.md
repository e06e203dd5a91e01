# The long tests of release 0.10.0

`scripts/test-long` has still not run as a whole. Its 10,000 simulated seeds need a day or more of CPU time. These parts ran once each, with development builds on tmpfs, at load averages of 35 to 300.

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
