# Placement

## Problem

Each of 16,384 groups needs one node per slot: in proportion to capacity, on six hosts, and so that
the groups of one failed disk have many different helpers. Release 0.1 computed the table inside
the state machine; [the leader computes it now](#moving-placement-to-the-leader).

## Options

| Option | Verdict |
|---|---|
| Weighted rendezvous hashing | Not built. About 99 groups per node would vary by about 10% (binomial estimate), and the most loaded node sets a rebuild's time. Weights need floating-point logarithms, which replicas might round differently. |
| Min-cost flow | Not built. Optimal under the host constraint, but slow and long for a case that is rare. |
| Greedy apportionment with a balancing pass | Chosen. |

A group goes to the node with the lowest `(group_count + 1/2) / capacity` whose host the group does
not use yet (the Sainte-Laguë method, in integers). Balancing then moves one group at a time from the
most to the least loaded node. Moving only from the most loaded node is what keeps the movement
minimal: a pass over the groups would fill a new node from random donors, which then need further
moves among themselves.

Without a shuffle, every slot would deal its groups in the same rotation, and a failed disk would
have five helpers. The order comes from BLAKE3 of the epoch and slot, not from a random number
library whose stream may change between versions.

## Results

From the tests in `tests/state_machine/placement.rs` and the `metadata_scale` benchmark. The machine
was busy (load average 40 on 32 cores).

| Measure | Result |
|---|---|
| Group counts of 166 equal nodes | differ by at most 1 in every slot |
| Different nodes in the groups of one node | more than 325 of 830 for each of 166 nodes; independent draws give about 370 |
| Adding an 11th node; draining; marking out | only groups to, or from, that node move |
| Six operators on the same 6, 7 or 12 hosts | six hosts per group, and the last slot is still balanced |
| 996 registrations and the first placement | 177 to 458 ms together |
| `ReplaceOperator`, 16,384 groups to 166 nodes, stored | 20 to 21 ms |

## Limits

- Slots are placed one after another, those with the fewest hosts first. The method can refuse a
  table that exists, when operators share most of very few hosts. The refusal names the slot.
- Marking out does not balance, so that a failure moves nothing but the failed node's groups.
- Balance counts groups, not bytes. Gateways choose groups at random, so the two agree at scale.

## Moving placement to the leader

While every replica ran the algorithm in apply, no rule or limit could change without splitting replicas
of two releases, and no rule could use what only the leader knows, such as which nodes are up. Each fix
below would have been such a change.

| Question | Options | Choice |
|---|---|---|
| What is logged | The whole map: 1.5 MB for each registration. A delta: as large as the change | A delta with its base version. Apply checks invariants only |
| Epochs, which are the index of the command | The leader cannot know the index, because writes commit between plan and apply | Apply stamps every changed assignment |
| Concurrent changes | Retry on conflict: releases change the map four times a second during a rebuild, and could starve a slow plan. A lock | A lock, with one queue position per operator so that registrations cannot delay a revocation |
| Limits that need the tables | Check on the leader: wrong, since pending commands are invisible to it. Send them in each command: bytes in every write | Replicated `Limits`, logged when the leader's differ |
| Version 1 entries | A frozen copy of the algorithm: 300 duplicated lines. Share it | Shared, behind four seeded histories of 490 commands whose digests were recorded with the code of release 0.1 |

Wrong guess: apply needs no validation, because a leader only logs valid commands. A recorded history with
an empty part list showed that apply relies on consistent fields. Those checks stayed; only sizes moved.

The cost: changes of the map commit one at a time, where registrations used to share log entries.
996 simultaneous registrations before the first placement took 4.9 and 6.2 s (five replicas in one
process, development build, tmpfs, load average 70 on 32 cores). Batching them was not built.

## A node's share

A node that stated 10^18 bytes received its whole slot, and the others deleted their copies.

| Option | Verdict |
|---|---|
| Cap at a multiple of the median at every rebalance | A node can still raise its share up to the cap, by a restart |
| Capacity in the node's certificate | The operator signs that, and every existing certificate would have to be reissued |
| An administrator approves every node | 1,000 commands at set-up, and adding a node would stop working as documented |
| Fix the capacity at first placement, at most twice the lower median; raise it only by command | Chosen. One new node of five gets at most a third of the slot |

A change of `host` used to rebalance, and kept a conflict if no other node could take the group. Moving
the group does not help, because the node stays its previous owner on that host. So it is refused, and it
moves nothing. Left open: a false label can keep another operator's host from receiving groups. Closing that needs
host identities that the Trust certifies.

## Commands that cannot be undone

A revocation and a slot grant are signatures, which count wherever they appear, so the catalog cannot be
the one to refuse them. The leader offers a dry run, and the command line signs afterwards.

The first guess for "a revoked voter blocks the others' restart" was its stale leadership. With release
0.1, one revoked voter, leader or not, blocked nothing in four trials. Two did: they stayed in the voter
set, and three restarted replicas of five never suffice (I14). Revoked hosts now leave the voter set. The
dry run still demands a majority of the listed hosts, or revocations could shrink the catalog to one disk.
