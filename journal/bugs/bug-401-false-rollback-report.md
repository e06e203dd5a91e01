# Bug 401: one gateway stopped every hospital's cleanup

**Found by** a model tester (`gateway-disables-cleanup`), with an altered `acknowledged-*` file. Another hospital's upload never expired,
its abandoned segments stayed, and after an election `status` showed no cause.

**Cause.** `RecordRollback` of [bug 14](bug-014-undetected-rollback.md) applied an unverifiable report to all leases and uploads. Only the leader's memory named the gateway.

**Fix.** The command names the gateway, and affects only its hospital. `status` reads the reporters from the state, until a restore or their revocation.

**Tests.** `rollback_report_stops_the_expiry_of_only_its_own_hospitals_uploads`, and the restart at the end of
`rollback_of_the_last_write_is_reported_and_keeps_the_segments_of_its_lease`. The script passes.

**Cost.** After a real rollback of the last second, each hospital's lost writes need the report of one of its own gateways. Until then the
[leases of a silent one](bug-014-undetected-rollback.md) keep their segments. Feature level 5.
