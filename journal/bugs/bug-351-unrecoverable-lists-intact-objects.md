# Bug 351: `status --unrecoverable` listed intact objects

**Found by** a model tester. After the restore of a backup older than `grace_period`, it listed 407 objects, of which 107 were intact. The runbook's
remedy for that list is to delete.

**Cause.** A report names 128 missing segments. Beyond them, everything above the watermark counted as unreachable.

**Fix.** With each object whose state is only unknown, the catalog sends its segments and the nodes that may store them. The command asks those
(`FindProjections`), and omits an object if each segment is in four slots. It warns if a node does not answer. The status names no such object.

**Tests.** `object_above_the_watermarks_is_listed_with_the_nodes_that_can_confirm_it` and
`object_is_omitted_only_if_each_segment_is_confirmed_in_four_slots`. The tester's script passes, with exactly 300 objects.

**Cost.** A new request, which earlier nodes refuse. Beyond 32,768 such segments in a page, an object is listed without a confirmation.

**The counts in `status`** included those intact segments too. A node that cannot name its missing segments now reports their number and a
hash of their IDs, per group. If four owners lack the same set, the group's other segments count as readable. That is still a lower bound, and
no guard reads it. Earlier releases ignore the new field. Tests: `segments_outside_the_equal_gaps_of_four_owners_count_as_readable` and
`test_intact_segments_do_not_count_as_unrecoverable`.

**Unequal gaps** bound the count by their sizes: among six owners an unreadable segment is in three gaps, so at most a third of their sum is unreadable.
`segments_outside_unequal_gaps_count_as_readable` failed before.

**Open.** That bound is too high if the gaps overlap little, which their sizes and hashes do not show. There is none while the owners list a group again,
which they do periodically beyond 4,096 failed repairs each. Expected failure: `segments_inside_disjoint_gaps_count_as_readable`.
Its reports are also those of gaps that share a segment, so no safe fix exists without more data in each report.

**Later.** In 0.7.0, [the record of gaps](../gap-record.md) closed what remained open.
