# Bug 651: a scrub missed the groups that a node received during it

**Found by** a model tester. A draining node with damaged projections was marked in during `scrub start --wait`. The command printed "0 unrepaired"
and exited with 0, and the next scrub found 8 damaged projections.

**Cause.** A node scrubs the groups that it owns, and stops waiting for the repairs of a group that it loses. Nobody checked the copies of the new owner.

**Fix.** The command compares the cluster maps from before and after the scrubs, and scrubs each node again that has a new assignment. It exits with 1 if
groups have moved during each of eight passes. This also works with nodes of earlier releases.

**Test.** `mark_in_during_scrub` failed before.

**Cost.** Such a node reads all its groups again.
