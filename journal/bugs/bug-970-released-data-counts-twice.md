# Bug 970: a returned node's released data counted twice

**Found by** a model tester, in the unreleased fix of [bug 880](bug-880-revocation-ignores-used-bytes.md). A successor died and its predecessor returned with disks that were 62% full.
`operator replace` and `node drain` were refused, although they needed no further space.

**Cause.** A node keeps released projections until their owner confirms them. The check took them for deleted data, and added the same groups again.

**Fix.** A node's `offered_bytes` includes such groups, and the check deducts them from `used_bytes`. It never requires less than the estimate of the live data. The mark-out already used that field. No format changes.

**Tests.** `drain_does_not_count_released_projections_twice` and `report_includes_a_released_group_until_its_owner_confirms_it` fail without the fix.

**Costs.** A release fetches each verdict twice. A returned node of 0.5.0 does not report these groups, so it must be upgraded before such a command.
