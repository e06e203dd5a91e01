# Healthy operators counted as unreachable on a full link

**Found by:** a model tester, with `datapath/probe_behind_bulk_data_refuses_writes`: most deletions got 503.

**Cause:** a probe had 1.5 s in all, although it waited behind data on a connection that was answering.

**Fix:** the 1.5 s bound the connection's silence, and 15 s the probe.

**Test:** `operator_whose_probe_is_slow_on_a_live_connection_counts_as_reachable` fails without the fix. The script
passes.
