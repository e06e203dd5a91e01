# Bug 811: garbage collection stopped urgent repairs

**Found by** a model tester. A node with an 8 ms disk returned to 4,000 dead entries while another operator was down. Segments stayed at four projections for over 100 s, and for 10 s without the deletions.

**Cause.** The only task that lists the index awaited each page's deletions, which get 3% of a busy disk.

**Fix.** Another task deletes them from a bounded queue. An overflow requests a sweep, and so does a checkpoint that is written while the queue has entries.

**Test.** `blocked_deletions_stop_no_listing_and_survive_a_restart` fails without the fix. The tester's script passes.

**Cost.** About 2 MB of memory, and a sweep after a restart that interrupts deletions.
