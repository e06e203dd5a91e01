# An abandoned write in the accept queue undid a newer one

**Found by:** a model tester, with `history/abandoned_write_in_accept_queue`. Behind 2,500 GETs at a paused gateway, an
abandoned PUT and DELETE undid acknowledged writes.

**Cause:** a connection inherited a stall only if it was accepted within 100 ms of its end, and draining the backlog
takes longer. A socket that the runtime polled late also counted as one that had been empty.

**Fix:** before a connection's first read, and after any wait of 100 ms, the gateway asks the kernel for the age of the
unread bytes (`TCP_INFO`). An age over 100 ms is a stall from their receipt on, so it also covers the rest of a body
that waits in a proxy. Dating connections until `accept` would block was not chosen: it misses established connections,
and never ends under sustained load.

**Test:** `bytes_that_waited_in_a_socket_are_dated_by_the_kernel`. The script undoes 0 of 5 rounds.

**Cost:** up to three more system calls per request.
