# Placement

## Problem

Each of 16,384 groups needs one node per slot: in proportion to capacity, on six hosts, and so that
the groups of one failed disk have many different helpers. The table is computed inside the state
machine, so it must be identical on every replica and must not stall the log.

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
