# Bug 632 (open): `status --unrecoverable` lists only 16 objects per node that have wrong bytes

**Found by** a model tester. Two operators stored wrong bytes with valid checksums, and a third was emptied. 40 of 40 GETs failed, and the command
listed 16 objects without saying that there were more.

**Cause.** Only a failed repair shows such damage, and the leader keeps 16 names of each node's report. The other segments count as
five reachable projections.

**Mitigation.** Each page names the nodes that count more failed repairs than they name, and the command warns that the list may be incomplete.
It also warns when the list is complete because nodes are merely down, since the leader cannot tell. No guard or count reads the new field.

**Considered, not built.** A higher limit only moves the bug, and enlarges every report during an outage. Listing all that such a node lacks
would name intact objects. A fix needs a paged request for a node's failed repairs, and a node keeps only a count of those that it has deferred.

**Tests.** `page_names_the_nodes_with_unnamed_repair_failures` and `incomplete_list_warning` check the warning. `unnamed_repair_failures` is expected to fail.

**Cost.** An optional field in the list, which earlier releases skip. A leader of an earlier release causes no warning.
