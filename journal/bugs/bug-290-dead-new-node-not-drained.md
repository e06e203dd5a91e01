# A new node that died before its copy could not be drained

**Found by** a model tester: `dead-new-node-cannot-be-drained`. Two nodes that were 90% full still stored everything, and the drain was refused.

**Cause.** The drain divided the groups without regard to their previous owners, and since [bug 36](bug-036-drain-ignores-unreleased-groups.md) an
exchanged group counts on both nodes.

**Fix.** If the balanced plan of a drain or a mark-out is refused, groups go back to their previous owners, and that plan is checked.

**Test.** `drain_returns_groups_to_previous_owners_if_nothing_else_fits`.

**Result.** The test failed without the fix. With it, the test, the script and those of bugs 36 and 37 pass.

**Cost.** None.
