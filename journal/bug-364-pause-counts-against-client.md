# Bug 364: a pause of the gateway was blamed on its clients

**Found by:** a tester, a model. After a pause beyond `body_timeout`, uploads got `RequestTimeout` and downloads were truncated.

**Cause:** one timer covered the client's whole budget, and ran during the pause.

**Fix:** a wait is charged in steps of at most 0.5 s, so a pause costs one step.

**Test:** `pause_of_the_process_does_not_count_against_the_client` fails without the fix. The tester's script passed twice.

**Cost:** two timer wakeups a second for each waiting connection. A pause still counts towards `header_timeout`.
