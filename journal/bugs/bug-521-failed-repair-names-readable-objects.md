# Bug 521: a node that could not reach its helpers named readable objects as unrecoverable

**Found by** a model tester. With a firewall around one emptied node, `status --unrecoverable` listed 16 of 40 readable objects without a
warning, and `status` said that 40 segments had fewer than four reachable projections.

**Cause.** The catalog took a failed repair for proof, although the node may only have lacked connections.

**Fix.** A node reports for which of its named segments no helper has failed except by being unreachable. The command asks every source
about each named segment, and omits such a one if four slots store it. `status` describes the count of failed repairs as that.
No guard reads any of this, and no count changes.

**Rejected.** Omitting every segment that four nodes claim to store would hide wrong bytes with valid checksums, which only a repair's digest
shows. So a segment stays listed once any helper has failed to serve it, until its repair succeeds, now with a warning if four slots store it.
That includes the tester's second trigger, a source that has returned since the last attempt, and every segment that an earlier release names.

**Tests.** `failed_repair_requires_a_confirmation_by_every_source`, `unattempted_repair_does_not_hide_an_object_with_three_sources`,
`source_failure_outlasts_later_repairs_that_reach_no_helper` and `object_is_omitted_only_if_each_segment_is_confirmed_in_four_slots`.

**Second fix.** If the returned source was a previous owner, and an empty owner had already made its slot usable, `report_returned_helpers` saw no change.
The segments stayed listed until their next repair, which `max_bytes_per_second` can delay. It now compares nodes instead of slots.
`previous_owner_that_returns_beside_an_empty_owner_resets_the_failures` failed before.

**Third fix.** The tester's script still failed in 3 of 30 runs, for two reasons.

1. A repair by stripes could start before a helper's return and fail after it, which recorded the helper as tried. Such a repair is now repeated.
   `segment_is_not_unrecoverable_if_a_helper_returns_during_its_repair_by_stripes` failed before. With this change alone, the script failed in 3 of 25 runs.
2. A debug log showed the other: the empty owner copied a group, and its previous owner was released, before the target saw that node return. A release now
   withdraws the group's failures. `release_of_a_previous_owner_resets_the_failures` failed before.

With both, the script passed 50 of 50 runs. By the code, an owner that is refilled from a node outside the map still gives no signal, so its segments stay listed until their next attempt.

**Cost.** An optional field in the node's report and one in the list. Earlier releases skip them.
