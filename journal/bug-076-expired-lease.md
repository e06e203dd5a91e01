# Bug 76: an upload whose lease expires gets 503

**Found by** a model tester, with `earlier/gateway_expired_lease_fails_upload`.

**Cause.** Nodes delete an expired lease's segments before the gateway can write them again.

**Fix.** From feature level 5, an expired lease leaves a marker that keeps its segments `Retained`. The gateway extends that while a write
needs them, and ends it by closing the lease. be71e9e kept them for `grace_period`, which holds a dead gateway's data for a day. Here they stay
for four times `lease_timeout`, and no table is added.

**Tests:** `expired_lease_keeps_its_segments_until_its_gateway_closes_it_or_stays_silent`, and `put_succeeds_after_its_lease_has_expired`,
which fails on 0.4.0. The tester's script passes.

**Cost.** A dead gateway's unfinished uploads stay for 10 minutes instead of 2.

**Open.** After those 10 minutes the upload still gets 503. The catalog cannot tell a silent gateway from a dead one, so any bound on the
dead one's space leaves this case. **Expected failure:** `expired_lease`, now with a pause of six times `lease_timeout`.
