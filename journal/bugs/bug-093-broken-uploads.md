# Bug 93: one slow upload keeps broken uploads' space allocated

**Found by** a model tester, with `earlier/gateway_slow_upload_holds_broken_uploads`.

**Cause.** Only the closing of their common lease tells nodes that those segments will never commit.

**Fix,** taken over from be71e9e. From feature level 5 the gateway reports them with `AbandonSegments`, which writes a dead row unless the segment
has one. It is ordered with the commit, so it is safe after an unknown outcome. A failed write no longer rotates the lease.

**Tests:** `abandoned_segment_is_dead_and_never_commits_and_a_committed_one_stays`, and `put_that_breaks_off_is_collected_beside_a_slow_one`,
which fails on 0.4.0. The tester's script passes once it counts extents only: it also counted each group's index file, which stays.

**Cost.** A new logged command, and a dead row per abandoned segment for `tombstone_retention`. A lease reports 1,000 segments every 10 s; others are freed when it closes.
