# Bug 614: a pending key made a distant gateway refuse overwrites

**Found by** a model tester, in the unreleased fix of [bug 571](bug-571-starting-gateway-seals-with-superseded-key.md). With 60 ms to the catalog, 98 of 100
sequential overwrites got 503.

**Cause.** The write read `activated-keys` before its position, and two round trips exceed the 100 ms in which a position must be known.

**Fix.** It reads a position concurrently, as other lookups before a write do.

**Test.** `test_distant_gateway_with_a_pending_key_overwrites` fails without the fix. The tester's script passes.
It needs 16 more overwrites than refusals, because it runs in real time: without the fix 7 of 200 overwrites succeeded, and with it all 200.

**Failed attempts.** A test that waited for four consecutive overwrites passed in 2 of 3 runs without the fix. With delays of up to 150 ms between
the overwrites, 4 of 4 runs passed without it, probably because an idle gateway queries its position anyway.
