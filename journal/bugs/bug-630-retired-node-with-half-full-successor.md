# Bug 630: after a restore, a retired node is not marked out if its successor is half full

**Found by** a model tester. Three operators drained and retired a node after the backup, and the new disks were 56% full. After the restore,
the retired nodes stayed `in`, and 50 of 50 GETs failed. Repeating `node drain`, as the runbook says, ends that.

**Cause.** `has_space_for_node` added the retired node's live bytes to the successor's `used_bytes`, which already include them.

**Fix.** A report has the live bytes that the node stores of each group that it offers. The leader plans the mark-out, and counts those bytes once
if the group goes to that node. If it goes to another, it is copied and the first copy stays, so it still counts twice.
The number of offered groups alone was not enough: it cannot tell the retired node's data from other surplus, and a wrong guess would fill a working disk.

**Tests.** `offered_groups_need_no_space_on_the_recipient_that_stores_them` fails without the fix, and
`owner_in_a_restored_map_copies_the_group_from_every_node_that_stores_it` checks the report. The script passes.

**Cost.** An optional field in the report. Each round of offers first asks for the verdicts of the offered segments.
