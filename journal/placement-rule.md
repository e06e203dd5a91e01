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

## The resulting rules, as of 0.9.0

### Estimates, and restores below level 7

A group **fits** if its recipient stays within `max_fill_percent` of its capacity, or within all of it for a drain or a replacement. The recipient's usage is the greater of its reported
bytes, with what it has yet to copy, and the estimated size of its groups, unreleased ones included. The part of the group that it already stores needs no space.
The estimate is too high for small objects, so balancing may also give a node as many groups per byte of capacity as another node of the slot holds, if it has space for their live bytes.

After a restore below feature level 7, and until that is finalized, a node's registration lists the groups that it stores without being their source, up to four times the group count per
operator. They count as used space, and their host gains no other slot of them. Such a catalog applies these rules, in order, whenever a list changes or a slot
is balanced, and every 5 s:

| Group | Moves to |
|---|---|
| A node lists it with at least one live segment, and at least half of them | That node, if it is in and up and the rest fits, up to twice its share by weight. A drain, mark-out or replacement also prefers it |
| Its owner's host lists another slot of it | A node on another host that is up, if it fits |
| Its owner is revoked or above its share | A node that has been healthy for `mark_in_delay`, if it fits. A group without live segments does not wait |

These lists are incomplete. The host of a holder that is down can receive a second slot, a drained holder can move to another slot's host, their segment counts
go out of date, and plans ignore deleted data on a disk. So finalize level 7 once `status --nodes` shows no unreleased group; from then on a restore adopts the map.

## The default group count

A pilot had 128 groups for life. The default is now at least 4,096: 24 per node with 166 nodes per operator, so shares differ by 4%. 16,384 would quadruple the reports and listings of a
node that owns every group. That cost is not measured. Development clusters keep 16 per node.
