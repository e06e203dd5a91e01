# Bug 1800: a test lost three disks of one roster

**Found by** CI. `previous_release_works_at_each_position_of_a_chain` waited 60 s for a repair, after passing over 120 times elsewhere.

**Cause.** The test killed one node, wiped a second, and wiped a third as soon as the second had restored its only projection. The lease's roster
lists disks, and changes only with a quorum of the old roster. That takes two commits and one head, which the repair of one projection can
overtake. The old roster then had three disks left, so no head was settled, and the third node could not settle its assignment before its first write.

A script that polls every millisecond and kills the third node at once stalled 9 of 14 times on release 0.9.0, with `local_error` attempts.
Each stall ended within 0.4 s of the first node's return. Wrong guesses, from reading: a sixth projection that was never stored, starved repair threads, and the relays.

**Fix.** The test was wrong, because three lost operators are [beyond the lease's limits](../../docs/internals/catalog.md#leases-and-fencing). It now starts the spare again before the
second wipe, so no roster ever lacks more than two disks. It checks the same five positions, and reads from the same four projections.

**Test.** The same one.
