# Bug 226: a copied disk did not survive a power loss

**Found by** a model tester: `copied-disk-power-loss`. The node acknowledged uploads, and then refused to start.

**Cause.** The node took the files that it found for durable, but nothing had synced the copy.

**Fix.** On a copy it syncs the small files at its start, each extent when it loads the group, and each file of format 1 before it
counts it. `syncfs` would also wait for other programs' data.

**Test.** `unsynced_copy_is_durable_once_its_projections_count_as_stored` failed before. The script passes.
