# Bug 722: after a restore, the repair of an aborted upload's part never ended

**Found by** a model tester. A backup had an unfinished upload whose parts the nodes had since deleted. After the restore and the upload's abort, `status` stayed
`DEGRADED` with six pending repairs, and the group's previous owner was never released.

**Cause.** The abort makes such a segment unknown, so that nodes keep it for salvage. Only the verdicts "retained" and "dead" cancelled a repair.

**Fix.** After the verdict "unknown", the node cancels the repair and lists the group's index again from that commit.

**Rejected.** Cancelling alone. A verdict does not name its incarnation, so another catalog's could move a watermark past a live segment. A listing does.

**Test.** `repair_of_an_unknown_segment_ends_only_if_the_index_omits_it` failed before.

**Cost.** One more listing of the group's later entries.
