# Bug 941: a slow gateway's `Last-Modified` followed its `Date`

**Found by** a model tester, in the unreleased fixes of [bug 822](bug-822-slow-gateway-backdates-overwrite.md). `If-Unmodified-Since` with that `Date` got 412.

**Cause.** Only the version's date was corrected.

**Result.** Both fixes were undone. The gateway now refuses the write of the client with the correct clock.

**Test.** `test_slow_gateway_dates_no_version_after_its_responses` fails with either fix.
