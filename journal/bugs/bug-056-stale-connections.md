# Every request failed after a firewall forgot idle connections

**Found by:** a model tester, with `datapath/stale_pooled_connections_fail_requests`: 503 for 30 to 48 s.

**Cause:** each pooled connection had to fail a request of its own before the pool dialed.

**Fix:** when one connection is suspect or ends with an I/O error, the pool retires its idle ones.

**Test:** `one_silent_connection_retires_the_idle_ones_of_its_pool` fails without the fix. The script passes.

**Cost:** a pool grows again after its peer's pause.
