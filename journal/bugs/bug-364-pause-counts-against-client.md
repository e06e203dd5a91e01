# Bug 364: a pause of the gateway was blamed on its clients

**Found by:** a tester, a model. After a pause beyond `body_timeout`, uploads got `RequestTimeout` and downloads were truncated.

**Cause:** one timer covered the client's whole budget, and ran during the pause.

**Fix:** a wait is charged in steps of at most 0.5 s, so a pause costs one step.

**Test:** `pause_of_the_process_does_not_count_against_the_client` fails without the fix. The tester's script passed twice.

**Cost:** two timer wakeups a second for each waiting connection.

**`header_timeout`** had the same fault. It now passes in 16 steps, as do the waits for a TLS handshake and for a client's close.
`test_pause_of_the_gateway_does_not_exhaust_header_timeout` fails without that.
