# A pipelined write was dated as fresh

**Found by:** a model, by reading. The test below then showed it on 0.3.0: a PUT that waited behind a HEAD at a paused
gateway undid a newer one.

**Cause:** each response cleared the stall of its connection, on the assumption that the next request follows it.

**Fix:** the stall stays if the socket has unread bytes at the response.

**Test:** `test_pipelined_request_that_waited_for_a_paused_gateway_undoes_no_newer_write`.
