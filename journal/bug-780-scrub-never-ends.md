# Bug 780: `scrub start --wait` does not end with well over 4,096 irreparable projections on a node

**Found by** a model tester. Three operators' projections of 8,000 objects were damaged. The command did not exit, although no byte was restored.
With 3,000 objects it exits with 1. No data is lost, and 0.4.0 has the bug too.

**Cause, in part.** A scrub waits until each of its repairs has failed. The planner forgets the failures that it cannot park, and each pass over these deferred
segments admits them as unattempted. Passes are at most 10 s apart, which resets the scrub's 10 s without progress.

**Failed attempts.** Neither is in the code.

1. Such a pass admitted its segments as failed, unless a helper had returned. The command did not exit in 60 s.
2. The planner kept the set of segments that the scrub awaits, and a segment's first failure removed it. A planner test passed, but the command did not exit
   in 170 s on a saturated machine. So some repairs probably get no first outcome; retries of parked segments may starve them. That is unconfirmed.

**Open.** `endless_scrub` is expected to fail.
