# Bug 1580: after a lost authority, renewals failed without naming the remedy

**Found by** a model tester, who followed the manual's procedure for a lost authority key. No node renewed again, and the manual's remedies for the reported problem, the issuer's start and its address, did not apply.

**Cause.** A process accepts only the issuer key that signed its certificate. That check is right, but the procedure omitted the new joins, and the error did not mention them.

**Fix.** The procedure repeats each machine's `join`, and the error and the table of certificate problems name it.

**Test.** `tests/cli/join.rs` expects the remedy in the error for another authority's key.
