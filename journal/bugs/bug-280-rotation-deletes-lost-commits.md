# Rotation deleted the only generation with lost commits

**Found by** model testers, first by reading and then with `rotation-deletes-lost-commits`, which now passes.

**Cause.** A catalog that is rolled back keeps its incarnation, so its earlier generations were rotated out like any others. A restore
could also combine them with the new history where the logs did not overlap.

**Fix.** At its start, an archiver compares the last archived entry with its own log, after a linearizable read if it has not applied
that index. If the entry differs or does not exist, it marks its generations with a file `diverged`. Rotation keeps those, and a restore
treats them as another incarnation: it fails and names them, unless they are restored or the loss is accepted.

**Test.** `generation_with_lost_commits_survives_rotation_and_is_named_by_a_restore`.

**Cost.** Marked generations stay until they are deleted by hand. Earlier releases ignore the mark. A replica whose log has already
been purged beyond that entry has nothing to compare, and marks nothing.
