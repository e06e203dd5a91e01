# Bug 789: the successors of two revoked nodes rebuilt nothing

**Found by** a model tester. Two of three nodes at 73% were revoked. Their successors got only groups of the third. No release has the bug.

**Cause.** Since the fix of [bug 721](bug-721-revocation-overfills-nodes.md), all groups of revoked nodes moved, or none. The first successor got healthy groups
instead, and the survivor's unreleased copies then failed the capacity check for the second.

**Fix.** If not all fit, nodes take the revoked nodes' groups up to the load of the most loaded node, before any balancing.

**Test.** `each_successor_gets_the_groups_of_one_revoked_node` fails without the fix.
