# Bug 35: urgent repairs waited behind the listing limit

**Found by:** a model tester, with `repair/urgent_repairs_wait_behind_listing_limit`. Of 9,962 urgent segments, 5,485 were restored in 60 s.

**Cause:** listing stopped at 4,096 active segments, whatever their urgency, and ordinary segments accumulated up to that limit.

**Fix:** the scheduler names the groups with exactly four reachable slots, and the planner lists them for two more pages. When that set changes, other
groups release this capacity: their excess is cancelled and listed again. Stalled groups and repeated passes over deferred segments do not get it,
because they would keep all other groups unlisted.

**Tests:** `urgent_groups_are_listed_while_no_other_repair_ends` fails without the additional pages, and checks the watermarks.
`groups_with_four_helpers_are_reported_as_urgent_unless_they_stall` covers the set. The script passes.

**Cost:** up to 4,096 more pending segments per node. A segment that is urgent because a reachable helper lacks it is found only in its group's turn.
