# Bug 541: a follower that could not reach the leader stayed ready

**Found by** a model, as a lead. With its connections to the leader blocked, a follower answered no query, and reported that it was ready.

**Cause.** Heartbeats and the leader's pings arrive on the leader's connections. A read index needs the follower's own, and the follower
ignored the result of its pings.

**Fix.** After six failed pings to a leader whose heartbeats arrive, the follower logs an error and is not ready.

**Test.** `follower_that_cannot_reach_the_leader_is_not_ready` fails without the fix.

**Cost.** It needs feature level 4, as the pings do.
