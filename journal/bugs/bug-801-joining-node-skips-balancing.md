# Bug 801: after a restore, a node that joined after the backup gets only the groups that it stores

**Found by** a model tester, in the fix of [bug 720](bug-720-restore-overfills-new-nodes.md). In a cluster with ten objects, the node had 5 groups instead of 64.

**Cause.** Its registration skipped the balancing, so that it would not fill with the groups of siblings that had yet to register. An empty group never counted as stored.

**Fix.** That of [bug 786](bug-786-restore-after-deletions-shares-host.md): the node gets empty groups at once, and the rest of its share after `mark_in_delay`. Giving it all at once would
bring bug 723 back, because the other nodes of its host may not have registered.

**Tests.** `joining_holder_gets_empty_groups_without_a_delay` and `joining_node_with_few_stored_groups_gets_its_share` fail without the fix.
