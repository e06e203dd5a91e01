# Bug 1041: a leader with a slow clock did not notice a delayed overwrite

**Found by** a model tester, as a gap in the fix of [bug 951](bug-951-delayed-commit-backdates-version.md). The leader's clock was 30 s slow at its election.

**Cause.** The gateway estimates `sent_unix_ms` from any replica's wall clock, and the leader compares it with its own, without its steps since the election.

**Fix.** A difference of over 500 ms in either direction makes the gateway date the version again. A delay that equals the clock's error stays unnoticed.

**Test.** `slow_leader_refuses_a_delayed_overwrite` fails without the fix.

**Cost.** Each overwrite takes two commits while the clocks differ by that much.
