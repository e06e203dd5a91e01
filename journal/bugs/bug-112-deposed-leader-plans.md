# Bug 112: a deposed leader refused a replacement with "0 eligible nodes that are up"

**Found by** simulated seeds 9100415 and 9100971 of 48e8120. The status had just shown the new operator's nodes as up.

**Cause,** from the logs of both seeds on that commit. A slow replica had lost its leadership and did not know it yet. The new leader still
awaited the nodes' reports, so the client tried the old one. That one waited for a read index, got it from its successor, and planned
with its own monitor, to which the new nodes had never reported. A refusal is not logged, so nothing else checked its leadership. The
check before a revocation could have passed on outdated reports in the same way.

**Fix.** After the read index, the replica verifies that the leadership is still the one that took the request, as `status` already
did. Report streams had the same gap.

**Test.** `deposed_leader_does_not_plan_with_its_outdated_reports` fails without the fix. The two seeds were not rerun on a patched
48e8120; on today's code they take another course, and pass.
