# Bug 796: after a restore, a returning node got almost no groups

**Found by** a model tester, in the unreleased fix of [bug 785](bug-785-restore-overfills-marked-in-node.md): a node that was marked in had 3 groups instead of 16.

**Cause.** One stored group from before the restore sufficed to skip the balancing.

**Fix.** That of [bug 786](bug-786-restore-after-deletions-shares-host.md): a restored catalog repeats the balancing.

**Test.** `node_with_few_stored_groups_gets_its_share_when_it_is_marked_in` fails without the fix.
