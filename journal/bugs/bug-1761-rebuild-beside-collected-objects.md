# Bug 1761: after a restore, a rebuild never ended, and a revocation needed `--force`

**Found by** a model tester, whose restored catalog listed one object that the nodes had collected.

**Cause.** As in [bug 1546](bug-1546-drain-after-restore.md). A rebuild needed complete watermarks, and the check of revocations, maintenances and host drains counted a segment that exists nowhere as endangered.

**Fix.** Both ignore a segment that is permanently lost: fewer than four slots have it or may have it. The drain's rule was not enough, because it calls a segment unrecoverable while its holders are down.
So a slot counts as a holder while any of its nodes is down, has no current report, or stores groups of which it is no source.

- A rebuild ends if the new operator lacks only such segments, and no previous owner reports a copy.
- A revocation ignores one only if no source reports any part of it.

**Remains.** While four slots each have an absent node, both still wait for the object's deletion.

**Tests.** `rebuild_ends_beside_segments_that_fewer_than_four_slots_may_have`, `revocation_ignores_only_segments_that_exist_nowhere`, `lost_segments_hide_no_shortage_and_no_pending_repair`, `test_rebuild_ends_beside_collected_objects`.
