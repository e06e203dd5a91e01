# One rule for moving groups

**Problem.** Three formulas decided whether data fits. A drain, a replacement and a mark-out first apportioned groups without regard to space and then checked the result,
so one full node refused a plan that its siblings could take. `max_down_percent` kept an operator's lost machine from being rebuilt on its other one, and nothing said so.

`planner/space.rs` now computes one limit per node, and every plan places groups within it. A node that still stores a group gets it first, which replaced a second
attempt through previous owners. The replay of version 1 commands has a frozen copy of the apportionment.

| Question | Choice | Reason |
|---|---|---|
| A group's size | Still the catalog's estimate | Nodes do not report bytes per group. So balancing keeps its exemption for a load that a sibling already has |
| A lost host whose data fits only partly | Nothing moves, and `status` says why | A partial rebuild would fill the surviving machine, and leave groups with five projections anyway |
| Deleted space that a release will free | No credit | A node is credited only for groups that it gets back. An operator that regains its slot now copies nothing |

## The tail of a rebuild

A rebuild ends with its slowest target. The leader moves a late target's incomplete groups to those that would finish them first, at most twice. In virtual time, with one of eight targets at a fifth of
the speed, the rebuild takes at most 1.25 times that of equal targets, against 5 times without moves (calculated) and 1.11 for an ideal division. Equal targets exchange nothing.
A prototype planned from the fifth second, and its late moves probably hurt, because the last batches are slow through their helpers. So planning starts after a minute, with a margin of 30 s.
It has not run on processes.

## Two lost operators

Both replacements rebuilt all groups in rotation, so some segments had four projections until the end. Rebuilding one slot first would idle the other operator's disks and links.
Instead each treats half of the groups as urgent. In the scheduler's model, a target finishes its half with at least seven eighths of the other half still pending.

## The default group count

A pilot had 128 groups for life. The default is now at least 4,096: 24 per node with 166 nodes per operator, so shares differ by 4%. 16,384 would quadruple the reports and listings of a
node that owns every group. That cost is not measured. Development clusters keep 16 per node.
