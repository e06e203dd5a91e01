# Bug 83: one key's idle connections locked out the others

**Found by:** a model tester (`datapath/one_key_exhausts_gateway_connections`).

**Symptom:** with 8,192 idle connections, every new one was reset.

**Cause:** the limit refused new connections, and never reclaimed one.

**Fix:** up to 256 new connections wait 2 s for a slot. Meanwhile the connection that has been idle longest closes, and
responses carry `Connection: close`.

**Tests:** `test_idle_connections_yield_to_a_new_one_and_active_ones_do_not` fails without the fix. The script passes.

**Cost:** at the limit, a request that is in transit on an evicted connection fails without effect.

## Requests in progress

**Symptom:** one key's slow uploads on every connection still refused new ones (`slow_uploads_exhaust_connections`).

**Fix:** a request holds a unit of its key's share from admission until its connection is idle. A lone key gets four fifths of
`max_connection_count`, and then `SlowDown`. A connection that only discards a refused body can be evicted too.

**Test:** `test_slow_uploads_of_one_key_leave_connections_to_another` fails without the fix. The script passes.

**Cost:** one key has at most 6,554 requests in progress by default, instead of 8,192.
