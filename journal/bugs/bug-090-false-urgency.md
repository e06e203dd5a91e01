# Bug 90: another operator's move made repairs urgent

**Found by:** a model tester, with `repair/rate_limit_ignored_while_other_operator_refills`. A node limited to 200 kB/s restored 39 MB in 20 s.

**Cause:** the hints had one watermark per slot, the minimum over all groups. One moving group made the slot unconfirmed for every segment that it had not acknowledged.

**Fix:** the hints also name up to 1,024 lagging groups per slot, with the lowest watermark of the others.

**Tests:** `helper_that_lags_in_one_group_makes_no_other_group_urgent` fails if the scheduler uses the slot's minimum.
`incomplete_group_lowers_no_other_groups_hinted_watermark` covers the catalog. The script passes.

**Cost:** a new optional field in the hints, of up to 3 KB per slot, which older releases skip. Under an older leader, or with more than 1,024 lagging groups
in a slot, segments can still be urgent without need.
