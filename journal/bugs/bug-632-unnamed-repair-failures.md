# Bug 632: `status --unrecoverable` listed only 16 objects per node that had wrong bytes

**Found by** a model tester. Two operators stored wrong bytes with valid checksums, and a third was emptied. 40 of 40 GETs failed, and the command
listed 16 objects without saying that there were more.

**Cause.** Only the repair's target knew of the damage, and the leader keeps 16 names of each node's report. The other segments counted as
five reachable projections.

**Fix.** After a wrong digest the target sends `VerifyProjection` to the sources. One that finds its copy wrong reports it as missing, as after a scrub,
and restores it if it can. Beyond 128 segments this needs the fix of [bug 750](bug-750-acknowledgements-outlast-damage.md).

**Limit.** A source that denies its damage, or runs an earlier release, is still exposed only by the 16 names or by a gateway's read
([bug 631](bug-631-isolated-target-with-wrong-bytes.md)). So the command still warns while a node counts more failed repairs than it names, also if the list is complete.
`unverified_sources` shows this with sources on 0.4.0, and is expected to fail.

**Rejected.** A higher limit only moves the bug, and enlarges every report during an outage. Listing all that such a node lacks
would name intact objects. A paged request for a node's failed repairs would lack those that it has deferred.

**Tests.** `unnamed_repair_failures` lists 150 objects before any GET, and listed 16 before. `page_names_the_nodes_with_unnamed_repair_failures` and
`incomplete_list_warning` check the warning.

**Cost.** A new request, which earlier releases refuse. Each source reads its projection once more, as class Maintenance, per round of failed attempts.

**Later.** In 0.7.0, [the record of gaps](../gap-record.md) closed what remained open.
