# Bug 801: after a restore, a node that joined after the backup gets only the groups that it stores

**Found by** a model tester, in the fix of [bug 720](bug-720-restore-overfills-new-nodes.md). In a cluster with ten objects, the node had 5 groups instead of 64.

**Cause.** Its registration skips the balancing, so that it does not fill with the groups of siblings that have yet to register. An empty group never counts as stored.

**Open;** no fix was tried. `node mark-in` balances the slot. The fix of bug 720 stays, because that bug filled disks.
`joining_node_with_few_stored_groups_gets_its_share` is expected to fail.
