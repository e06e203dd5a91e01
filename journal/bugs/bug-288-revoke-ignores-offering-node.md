# `status` and `revoke` ignored a node that offered a group's fourth slot

**Found by** a model tester: `revoke-ignores-offering-node`. After a restore, nodes that were still [offering](bug-012-restore-after-moves.md) groups
showed no unreleased groups. They were revoked without `--force`, and up to 6 of 80 objects stayed unreadable.

**Cause.** The catalog did not know of offers, and checked only the groups for which the map names the node.

**Fix.** A revocation is also refused if a group with too few slots lacks the revoked node's slot. That needs no report, so it covers a node that
is down. Nodes report their unconfirmed offers, which `status` counts as unreleased.

**Tests.** `node_that_may_offer_the_fourth_slot_is_not_revoked`, and the reports in `owner_in_a_restored_map_copies_the_group_from_every_node_that_stores_it`.

**Result.** The first test failed without the change to the check. With it, the tests and the script pass.

**Cost.** An optional field in a node's report. A node that stores nothing of such a group is refused too.
