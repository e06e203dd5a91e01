# Bug 1061: a returned operator's disks stayed full while it waited for its replaced successor

**Found by** a model tester. An operator with three nodes, 80% full, took its slot back from a paused successor. Its disks filled, and nothing was freed for 413 s. 0.5.0 has it.

**Cause.** A pass over the released groups kept the owners of its first map, and waited 10 s for each of 43 groups in turn.

**Fix.** The pass starts again when it reaches a group whose assignment has changed. No condition of a deletion changed.

**Test.** `silent_successor` fails without the fix.
