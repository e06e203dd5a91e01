# Bug 795: after the leader's clock stepped back, a date condition confirmed an overwritten version

**Found by** a model tester, in the unreleased fixes of bugs [650](bug-650-failover-keeps-last-modified.md) and [775](bug-775-clock-offset-weak-date.md): ten of ten keys got a stale 304.

**Cause.** For as long as the step, the logged wall clock showed no time since the last version, so its second seemed not to have ended.

**Fix.** A leader reads the wall clock once, and advances it monotonically. A step then shows only across an election, which makes a shared date weak.

**Test.** The tester's script, `leader_clock_step`, fails without the fix.
