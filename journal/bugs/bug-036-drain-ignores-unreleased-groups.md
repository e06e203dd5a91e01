# Accepted drains filled two nodes, which waited for each other

**Found by** a model tester: `repair/overlapping_moves_deadlock_on_full_disks`. A drain, a mark-in and another drain were all accepted, and never ended.

**Cause.** The check that data fits counted only the groups that a node would own, and not those that it keeps until their release.

**Fix.** It counts both. Mark-in, registration and capacity approval still move groups without this check.

**Test.** `drain_counts_the_unreleased_groups_of_its_recipients`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** A drain can be refused until earlier moves end.
