# Bug 32: retries of irreparable segments stopped all other repairs

**Found by:** a model tester, with `repair/irreparable_segments_starve_other_repairs`. Beside 520 irreparable segments, 43 of 100 others were restored, and then none.

**Cause:** an irreparable segment is urgent, urgency was a strict priority, and parking erased the history. Once a round of retries took longer than the
backoff, some retry was always ready.

**Fix:** parking after a failure of a source records the reachable slots. Until another slot is reachable, the segment is in a demoted queue. Demoted
segments get one reserved batch per class, so that a rebuild does not starve them in turn, and the capacity that nothing else needs.

**Tests:** `retries_of_irreparable_segments_do_not_starve_other_segments` failed before the fix, with none of 2,345 restored.
`failed_segments_are_retried_while_other_segments_are_ready` guards the reserved batch. The script passes.

**Failed attempt:** failed segments first shared their queue with stalled groups (bug 300). The retries loaded the helpers until every group had stalled,
and the script got 79 of 100. Stalled groups now precede them: `groups_that_have_stalled_precede_retries_of_irreparable_segments`.
One later run still took 140 s of the script's 150, because retries took the helpers' bandwidth from the last first attempts. They now use free capacity
only while no such batch runs.

**Cost:** a segment that becomes repairable without a change of reachability is retried in one batch at a time while other work is ready. Retries still
make helpers stream data; there is no check of presence first. A deferred segment loses its demotion, and only the listing limit bounds its share.
