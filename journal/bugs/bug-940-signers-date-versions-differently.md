# Bug 940: one slow gateway dated versions by two clocks

**Found by** a model tester, in the unreleased second fix of [bug 822](bug-822-slow-gateway-backdates-overwrite.md). `aws s3 sync` left a mirror stale.

**Cause.** A presigned upload got the gateway's date, and the mirror's copy that of the replicas.

**Result.** Both fixes were undone. The gateway now refuses the write of the client with the correct clock.

**Test.** `test_slow_gateway_dates_the_writes_of_all_signers_in_their_order` fails with the second fix.
