# Bug 721: `revoke node` filled the operator's other disks

**Found by** a model tester. With three nodes per operator at about 75%, revoking one node each of two operators filled four disks, and ended all writes.

**Cause.** A revocation moved the node's groups without the check that a drain and a mark-out have. So did every later rebalancing of its operator.

**Fix.** The revocation takes effect, and the groups move only if they fit in `max_fill_percent`. Otherwise they move when a node joins, grows or is marked
in and they fit in the capacity. The monitor also retries them as a mark-out, and `status` reports its refusal. Only the leader's plan changes, so no feature level is needed.

**Tests.** `revoked_node_keeps_its_groups_until_they_fit` and `groups_of_a_revoked_node_move_after_deletions_and_not_to_a_small_node` fail without the fix. The tester's script passes.

**Cost.** Groups that do not fit are not rebuilt until there is space. Since the fix of [bug 845](bug-845-balancing-overfills-nodes.md), the others are.
