# Bug 1400: repair had no minimum rate

**Found by** the long test below, which restored 3.2 of the 3.5 MB/s that it needs, and by a model tester on full links.

**Cause.** Repair had a fixed, small share of each resource, whatever its backlog.

**Fix.** [A required rate](../repair-deadline.md), from a deadline in the catalog.

**Tests.** `rebuild_finishes_while_background_threads_are_starved`, the scheduler's `required_rate` tests, and the catalog's `repair_ages` tests.
