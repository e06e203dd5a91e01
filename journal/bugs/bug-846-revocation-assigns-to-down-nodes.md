# Bug 846: `revoke node` gave groups to nodes that were down

**Found by** a model tester, by reading, and confirmed in a state machine test. Those groups were not rebuilt until the recipient returned or was marked out.

**Cause.** A revocation balanced over all nodes that were in, and one with `--force` was planned without the nodes' health.

**Fix.** Every plan gets the monitor's observations, and a revocation skips nodes that are known to be down. The monitor retries the groups that stay after
`mark_in_delay` instead of `mark_out_timeout`. Only the leader's plan changes.

**Test.** `revocation_moves_no_group_to_a_node_that_is_down` fails without the fix.
