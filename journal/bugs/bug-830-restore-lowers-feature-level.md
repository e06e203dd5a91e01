# Bug 830: a restore undid `upgrade finalize`

**Found by** a model tester, who restored a backup from before the finalization. The cluster stayed at the backup's level, without the later levels' fixes.
At level 2, an abort then erased the parts of an acknowledged upload.

**Cause.** Only the catalog stored the level.

**Fix.** Nodes store and report the highest level that they have seen. The leader raises the level to what four operators report, once the running processes support it ([bug 872](bug-872-down-node-keeps-restored-level.md)).
Three could collude. Raising it in `catalog restore` would end the roll-back of an upgrade that nobody has finalized.

**Test.** `lost_level_returns_once_four_operators_report_it_and_every_process_supports_it` fails without the fix. The tester's script passes.

**Cost and limit.** One more field in reports and in the safety record. Until each of those processes has registered its release again, which takes about 5 s, the backup's level applies.
The runbook checks the level before clients write.
