# Bug 1544: changed rules waited for another bucket's scan

**Found by** a model tester (`running_scan_delays_changed_rules`): 50 s behind 700,000 entries.

**Cause.** The scheduler planned once, and ran each scan to its end.

**Fix.** It plans at each renewal of its lease, and scans [take turns](../lifecycle.md#one-scanner).

**Test.** `test_changed_rules_apply_during_another_scan`.
