# Bug 796: after a restore, a returning node got almost no groups

**Found by** a model tester, in the unreleased fix of [bug 785](bug-785-restore-overfills-marked-in-node.md): a node that was marked in had 3 groups instead of 16.

**Cause.** One stored group from before the restore sufficed to skip the balancing.

**Fix.** It is skipped only while a sibling is still out or draining, and the stored groups are at least half of the node's share.

**Test.** `node_with_few_stored_groups_gets_its_share_when_it_is_marked_in` fails without the fix.

**Cost.** In that case the node stays below its share until the slot is next balanced.
