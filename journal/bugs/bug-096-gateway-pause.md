# A gateway's own pause failed its reads

**Found by:** a model tester, with `datapath/gateway_pause_counts_as_node_stall`.

**Cause:** the pause counted as waiting for nodes, and exceeded `stall_timeout`.

**Fix:** a wait counts only until 250 ms after its timer was due.

**Test:** `pause_of_the_process_does_not_count_as_waiting` fails without the fix. The script passes.

**A second cause.** The script later showed one 503 again, and then passed six runs. With 48 clients of mixed requests and three pauses of 21 s, 0.6.0 answered 7 of 7,494
with "no replica answered within 10s": a request that was waiting for the catalog, not for nodes, counted the pause too. So did the timeouts of the access keys' refresh, the admission queue,
a node's transfer and the wait for a map. They now use the stepped timer that a client's timeouts already had.
That timer keeps its schedule unless it is over 250 ms late, so overload does not stretch the queue's timeout. Test: `paused_gateway_refuses_lookups`.

A catalog request at first moved its deadline by each timer's delay instead. A second model found that it then never ended while every timer was late.
The stepped timer ends after 16 steps. Test: `request_times_out_although_every_timer_is_late`.
