# Status for each party, the event log, and stopping a machine

## Problem

Only the Trust could run `status`. Nothing recorded who had replaced an operator, or when the operator had vanished, although
the 24 hours start then. An operator could not ask whether a machine may stop, and a stop of over ten minutes rebuilt its disks.

## Status

**The catalog filters, not the command.** A hospital can run any client. The filter names every field of the status, so a new field
does not compile until someone has decided who sees it. Totals are hidden from hospitals: with two hospitals, the total minus one's own
usage is the other's. Hospitals do not get `--unrecoverable`, because its cursor contains other hospitals' segment IDs. A cached status
was rejected: the list of problems is cut at 64, so one party's problems would hide another's. Requests are queued by party instead.

## Events

| Option | Outcome |
|---|---|
| Derive events in the state machine | Only for a restore. A planned command reaches the log as a map delta without its caller, and the catalog's time omits outages |
| A second command after the action | Only for `finalize` and `accept-loss`, whose log entries other code reads. An election between the two loses the event |
| A file on the leader | Rejected: not replicated, and not in backups |
| The leader wraps its planned command with the event | Chosen |

A loss is a stored entry, and its events are the entry's changes. It ends only on positive evidence, so a new leader without reports
ends none. The same entry dates the outage in `status` and in the alert. Each source has its own ring: with one ring, an operator
could erase the Trust's history by registering nodes 4,096 times.

## Standbys

Commit be71e9e had a service that signed a lost operator's slot over unattended. It held the root key, and the check against a second
slot passes if no node answers. An hour of a 24-hour budget does not justify either, so the status and an alert print the command. The
suggestion compares free bytes with one slot's live bytes. Planning the placement for each status would be exact, and would repeat
the placement of every group every 2 s; `operator replace` does it once.

## Hosts

| Option for `host maintenance` | Outcome |
|---|---|
| Only a check | Rejected. Two operators that ask at once would both be allowed, and the nodes would be marked out after ten minutes |
| A node state in the cluster map | Rejected. It would send a map to every process, and change the lease's roster, for something that only the leader uses |
| A catalog row with each node's end time, planned under the map's lock | Chosen |

The check is that of `revoke`, which already counts what is unverified as absent. Readable projections are not enough: the catalog needs
half of the nodes of four operators for its lease, and those need not own a group.

`host drain` first marks all nodes and then moves their groups. Draining 24 disks in turn would move groups onto the next disk to be drained.
It stays with the Trust: each unfinished move is an entry in the map, which an operator could multiply by draining and marking in.

Gateways keep writing to a host in maintenance, and a write commits with five projections. The first check admitted two hosts of one group,
which left three projections of such a write. A group now has one host in maintenance at a time, so operators take turns. A hint to the
gateways was rejected: it arrives late, and with six single-machine operators there is no other group to write to. A machine
that owns two slots of a group was first admitted, because a refusal leaves it only a drain. That granted a safety that did not hold, so it is refused now.

The admission holds only for the map on which it was checked. Checking each later move would let a maintenance veto a whole plan, so a host in maintenance
simply receives no group, and the periodic rebalancing catches up afterwards.

An operator could renew its maintenance forever, and so exclude all others. A limit per host or per command fails, because it can alternate hosts, or end and
restart. A fixed pause of a day would refuse an hour of work on consecutive days. So the limit is per operator, and the pause is as long as the turn was.
The turns are logged, because an election would otherwise reset them. Two operators that collude can still alternate; the Trust can end their maintenance.
