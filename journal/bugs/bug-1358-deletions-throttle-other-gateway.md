# Bug 1358: one key's deletions made another gateway refuse its PUTs

**Found by** a model tester, in the new [overload control](../overload.md). Beside five concurrent DeleteObjects, up to 62% of 40 PUTs a second got 503.

**Cause.** The leader signalled all of a hospital's gateways. Each fell to 8 running writes, which did not slow five deletions, so the signal never ended.

**Fix.** The log's queue is signalled only to a gateway that has at least the average of its weight.

**Tests.** `only_the_gateway_that_fills_a_queue_has_an_excess`.
