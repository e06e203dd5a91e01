# Bug 750: `status` counted projections that their nodes knew to be damaged

**Found by** a model, while it tested the fix of bug 632. Three running nodes had their extents overwritten, and a scrub reported 600 unrepaired projections.
All 200 GETs failed. `status --unrecoverable` listed 128 objects, and `status` counted the others at five or six projections.

**Cause.** A report names 128 missing segments. In the other groups the leader trusted every acknowledgement since the node's start.
The check before a revocation does not count such an owner, so it was not affected.

**Fix.** For each incomplete group, a node reports the last commit of which it lacks an acknowledged segment. Unless it names what it lacks, only later
acknowledgements count, and `--unrecoverable` asks it about the others.

**Tests.** `acknowledgement_does_not_count_for_a_node_that_has_lost_unnamed_segments` and `unnamed_repair_failures` fail without the fix.
`report_has_the_last_acknowledged_segment_that_is_missing` checks the node's part.

**Cost.** An optional field in the report, which earlier releases neither send nor read. The counts of `status` are lower bounds for such a group.
