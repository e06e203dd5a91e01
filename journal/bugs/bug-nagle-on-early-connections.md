# Connections that preceded their server kept Nagle's algorithm

**Symptom.** About one run in five of 0.3 MB PUTs was 29 to 50% slower at the same CPU time. Its p99 was 55 ms instead of 16. Trace points showed
Raft appends of 42 to 48 ms. In other runs one follower answered every append that late, which the quorum hid.

**Cause.** A server binds its port, opens its storage and only then sets the listener's options. A connection that the kernel completed in between
inherited none of them: no `TCP_NODELAY`, no keepalive and no limit on unsent bytes. Replicas start together and dial at once, so that hit the connections that
carry Raft for the life of the process. A follower's reply to an append then waited behind its reply to a heartbeat, for the leader's delayed ACK. The same could
happen to a gateway's connection to a restarting node.

**Fix.** Each accepted socket gets the options. `connection_that_precedes_the_server_gets_the_socket_options` fails without that.

**Wrong guesses.** A pause of the VM, BBR's pacing, and a receive window below one large append. `strace` of a slow follower showed two replies in a row, and the next append 40 ms later.
