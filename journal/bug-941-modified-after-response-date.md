# Bug 941: a slow gateway's `Last-Modified` followed its `Date`

**Found by** a model tester, in the unreleased fixes of [bug 822](bug-822-slow-gateway-backdates-overwrite.md). `If-Unmodified-Since` with that `Date` got 412.

**Cause.** Only the version's date was corrected.

**Result.** Both fixes were undone, and the tester's script passes. No test was kept.
