# `status --unrecoverable` counted an emptied previous owner

**Found by** a model tester: `repair/status_counts_emptied_previous_owner`. It listed 89 of 564 unreadable objects.

**Cause.** A previous owner counted for everything that it had acknowledged. The new owner's failed repairs correct that, but a report names only 16.

**Fix.** Previous owners stop counting while the new owner has more unrecoverable segments than it names. A frozen watermark was
rejected: it would miss later damage.

**Test.** `previous_owner_does_not_count_while_unnamed_repairs_of_its_successor_fail`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** The list can then include readable objects of that node's moving groups.

**The remainder** (`emptied_owner_successor_down`). While the new owner was down, what a previous owner had lost was undetected. A previous
owner now lists its moving groups once, compares them with its index, and reports the range of commits in which it lacks an acknowledged
segment. Later damage extends the range. `previous_owner_does_not_count_for_what_it_has_lost` failed before, and the script passes;
`sources_of_a_moving_group_report_what_they_hold` covers the node.

**Cost of that.** One more listing of each moving group, and an optional field in the report. The list includes the readable objects within the
range, if they need that slot. Until the check has run, and with a node of an earlier release, the previous rule applies.
