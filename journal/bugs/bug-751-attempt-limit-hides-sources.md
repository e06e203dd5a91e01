# Bug 751: a repair started over before it had tried every source

**Found by** a model tester, as a lead. It was shown in the scheduler's model, not on a running cluster.

**Cause.** After 16 attempts a segment is parked and forgets which nodes lacked it. If its group had moved so often that more empty owners preceded
the complete ones, every round tried the same empty ones.

**Fix.** Each node that lacks a block raises the limit by one attempt. A node counts once, so false reports cannot raise it without a bound.

**Test.** `repair_finds_its_sources_behind_over_16_empty_owners` fails without the fix.
