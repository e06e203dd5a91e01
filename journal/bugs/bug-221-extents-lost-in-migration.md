# Bug 221: extents that were lost during a migration went unnoticed

**Found by** a model that read the code. A model tester showed it on a cluster with `migration-lost-extents`, which now passes.

**Cause.** A group without an index was suspect only if it had no files of format 1. Its watermark kept covering the lost records.

**Fix.** The checkpoint lists the groups that have records in extents. Reconciling every group without an index instead would
read every inode at the first start after 0.2.0.

**Test.** `extents_that_are_lost_during_a_migration_are_reported` failed before.

**Cost.** The checkpoint has a trailing field. The decoder of 0.3.0 ignores trailing bytes.
