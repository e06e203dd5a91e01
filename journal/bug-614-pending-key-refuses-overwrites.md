# Bug 614: a pending key made a distant gateway refuse overwrites

**Found by** a model tester, in the unreleased fix of [bug 571](bug-571-starting-gateway-seals-with-superseded-key.md). With 60 ms to the catalog, 98 of 100
sequential overwrites got 503.

**Cause.** The write read `activated-keys` before its position, and two round trips exceed the 100 ms in which a position must be known.

**Fix.** It reads a position concurrently, as other lookups before a write do.

**Test.** `test_distant_gateway_with_a_pending_key_overwrites` fails without the fix. The tester's script passes.
