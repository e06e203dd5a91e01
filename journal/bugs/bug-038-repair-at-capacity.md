# Bug 38: a node at its capacity repaired nothing

**Found by** a model tester: `store/missing_extents_at_capacity`. 20 of 20 damaged projections stayed unrepaired.

**Cause.** A damaged record counts as used, and its replacement needed free capacity for its whole size again.

**Fix.** A repair is charged only what its record exceeds the one that it replaces.

**Test.** `store_at_its_capacity_replaces_a_damaged_record` failed before. The script passes.

**Cost.** A replacement may use the reserve.

**The remainder.** A model tester showed that a record with a damaged prefix and a lost index has no location, so its space was not
credited (`full_node_quarantined_record`). A repair in a group with a quarantine may now use half of the reserve.
`store_at_its_reserve_replaces_a_quarantined_record` failed before, and the script passes. Other repairs in that group can use that half too.
