# Bug 352: failures during a pause of two helpers lasted for the whole rebuild

**Found by** a model tester. A minute after the helpers returned, 12,496 readable segments counted as unrecoverable. When another helper
then failed, over 5,000 segments with four projections waited behind the others.

**Cause.** A failure counted until the segment's next attempt, which waits for its turn in the backlog. A group in another pass over
deferred segments got no urgent listing until the end of its index.

**Fix.** The scheduler reports a group that gains a slot which it lacked at a failure. The planner then stops counting the group's failures, and
treats its present and its next pass as first ones.

**Tests.** `groups_with_unrecoverable_segments_are_reported_when_a_helper_returns` and
`returned_helper_ends_the_unrecoverable_count_and_permits_urgent_listings`. Both scripts pass.

**Cost.** After a helper returns, a segment that is really irreparable leaves the node's count until it fails again. The catalog's own count is unaffected.
