# With outdated records, a slot's operator could not be replaced

**Found by** a model tester: `upgrade/outdated_root_blocks_replacement`. The backup of `trust/root` was one replacement old.

**Cause.** Only signing a grant recorded a slot, and every command refused before that.

**Fix.** `operator enrol` and `operator replace` take a missing grant from the cluster map, after verifying it with the root key.
A name that the records lack keeps its ID from the map.

**Test.** `outdated_records_keep_the_id_and_the_slot_of_a_forgotten_operator`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** None.
