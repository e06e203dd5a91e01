# Bug 1060: a node that is down during `revoke node` gets no share (open)

**Found by** a model tester. One of three equal nodes was revoked while another was down for 2 s. The two then had 43 and 85 groups, and one
was full when the operator was 78% full. 0.5.0 gave each 64.

**Cause.** Since the fix of bug 846 a revocation, like a drain, skips nodes that are down. Only a mark-in, a join or an approval balances again.

**That fix stays,** because without it the groups are not rebuilt while their recipient is down. There was no time for an automatic rebalancing.
The runbook has the remedy.

**Test.** `revocation_during_restart`. The [periodic rebalance](../map-adoption.md#capacity-and-balance) fixed it.
