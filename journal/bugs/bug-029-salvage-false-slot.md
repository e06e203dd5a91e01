# One operator's false headers made salvage restore nothing

**Found by** a model tester: `restore/salvage_shadowed_by_altered_slot`.

**Cause.** Only the first copy that claimed a slot was tried, and only the geometry with the most copies.

**Fix.** Every geometry is tried, and every subset of four slots among up to 24 different blocks. Blocks are read as they are needed.
The limit bounds the time; an input with more false copies than that must be named last or left out.

**Test.** `false_slots_and_geometries_do_not_hide_four_intact_projections`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** None for intact inputs.
