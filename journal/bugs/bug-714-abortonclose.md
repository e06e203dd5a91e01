# Bug 714: the documented HAProxy setting did not stop abandoned writes

**Found by** a model tester. Behind HAProxy 2.6.12 with `option abortonclose`, a PUT of 30 kB waited in the server's queue or for a connection, and its client
disconnected. It then undid another client's later write: in 12 of 1,500 attempts, and in about 30% with pauses of HAProxy of 20 ms.

**Cause.** HAProxy apparently sees a client's close only after the unread body. It forwards the request first, and its close races with the gateway's commit.

**Fix.** The documented settings now bound the wait in HAProxy to 150 ms, below the 0.2 s after which a write is protected. The gateway is unchanged:
until the close arrives, the request looks like a live one. A header with the proxy's time was not built, because it also needs the proxy's configuration, and synchronized clocks too.

**Test.** `documented_proxy_settings` reads the settings from the document, and fails with the earlier ones. It is skipped without HAProxy.

**Cost.** HAProxy answers 503 instead of queueing.

**Open.** A proxy that is paused, or lacks these settings, still shows [bug 340](bug-340-queued-write.md).
