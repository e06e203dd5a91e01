# Bug 34: three projections damaged in pairs were never repaired

**Found by:** a model tester, with `known/pairwise_stripe_damage_is_never_repaired`. Each scrub ended with "3 damaged, 3 unrepaired".

**Cause:** a repair by stripes requested every stripe from helpers. A stripe that the target had intact could have only three intact helpers.

**Fix:** a stripe that no source has is read from the target's own copy. It is the last resort, because that copy may be wrong under valid checksums.
The writer's digest is still checked over the whole projection, and no new byte crosses the network.

**Test:** `three_projections_with_pairwise_damaged_stripes_are_restored` fails with the binary of 0.3.0. The script passes.

**Cost:** one local read per stripe that no source has. A copy with damaged metadata gives no block.
