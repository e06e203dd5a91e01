# Bug 68: one unwritable sector stopped a group's erasure

**Found by** a model tester: `store/unwritable_sector_blocks_erasure`. 7 to 11 deleted records remained.

**Cause.** Each pass began with the first dead span and ended at its error, before the compaction.

**Fix.** After a media error the spans of a step are overwritten one by one. One that fails stays dead, and each later pass tries
it again. Punching a hole instead was rejected: after a transient error the key stripe would stay on the device.

**Test.** `unwritable_sector_stops_neither_other_erasures_nor_compaction` failed before. The script passes.

**Cost.** The record on the bad sector keeps its space.
