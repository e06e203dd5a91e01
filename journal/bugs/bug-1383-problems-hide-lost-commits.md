# Bug 1383: other problems could hide a report of lost commits

**Found by** reading, after `operations/node_problems_hide_accept_loss_command`.

**Cause.** The list of problems is cut at 64. The notices of lost writes and lost locks were added last among the gateways' problems,
and a node's evidence of lost commits last of all.

**Fix.** The first of each such notice follows the catalog's own problems. Repetitions go last.

**Test.** `problems_of_many_gateways_hide_no_lost_commit`.
