# Bug 1241: the problems of 64 nodes hid the command that ends a restore's outage

**Found by** a model tester.

**Cause.** The list is cut at 64 entries, and the catalog's own problems were added last.

**Fix.** The list is ordered: the catalog's, the gateways', and then the nodes'.

**Test.** `problems_of_many_nodes_hide_no_other`.
