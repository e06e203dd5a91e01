# With outdated records, another key got a live operator's ID

**Found by** a model tester: `outdated-records-accept-other-key`. `operator enrol` with another party's request succeeded without `--new-key`.

**Cause.** The fix of [bug 108](bug-108-outdated-root-blocks-replacement.md) took a forgotten operator's ID from the map by its name alone.

**Fix.** The key must certify one of that operator's registered nodes. Otherwise the command needs `--new-key`.

**Test.** `outdated_records_keep_the_id_and_the_slot_of_a_forgotten_operator`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** A forgotten operator that the catalog lists without nodes needs `--new-key` for its own key too.
