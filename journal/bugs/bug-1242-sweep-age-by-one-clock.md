# Bug 1242: a node dated its last sweep by its own clock alone

**Found by** a model tester, by reading. It was not run on processes.

**Cause.** The catalog trims removals by its own time, and a receipt relies on each node's sweep of the last 36 hours instead. A node that had been down for days, and started with the
clock of its shutdown, took its last sweep for recent. It then confirmed a receipt beside dead segments whose entries it had missed.

**Fix.** The node also stores the catalog's time at the sweep's start, and both ages must be short.

**Test.** `sweep_that_is_old_by_the_catalogs_time_confirms_no_receipt`.
