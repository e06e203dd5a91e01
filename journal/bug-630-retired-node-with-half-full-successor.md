# Bug 630 (open): after a restore, a retired node is not marked out if its successor is half full

**Found by** a model tester. Three operators drained and retired a node after the backup, and the new disks were 56% full. After the restore,
the retired nodes stayed `in`, and 50 of 50 GETs failed. Repeating `node drain`, as the runbook says, ends that.

**Cause.** `has_space_for_node` adds the retired node's live bytes to the successor's `used_bytes`, which already include them.

**Considered, not built.** Counting those bytes once while the operator offers groups. A report gives only the number of offered groups, so the
leader cannot tell the retired node's data from other surplus, such as groups from before the restore, which are kept without a bound.
If it guessed wrongly, the mark-out would fill a working disk. A safe fix needs the offered bytes of each group in the report.

**Test.** `retired_node_with_half_full_successor`, expected to fail.
