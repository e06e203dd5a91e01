# Bug 76: an upload whose lease expires gets 503

**Found by** a model tester, with `earlier/gateway_expired_lease_fails_upload`.

**Cause.** Nodes delete an expired lease's segments before the gateway can write them again.

**Fix.** From feature level 5, an expired lease leaves a marker that keeps its segments `Retained`. The gateway extends that while a write
needs them, and ends it by closing the lease. be71e9e kept them for `grace_period`, which holds a dead gateway's data for a day. Here they stay
for four times `lease_timeout`, and no table is added.

**Tests:** `expired_lease_keeps_its_segments_until_its_gateway_closes_it_or_stays_silent`, and `put_succeeds_after_its_lease_has_expired`,
which fails on 0.4.0. The tester's script passes.

**Second fix.** After those 10 minutes the upload still got 503. The short time now runs only while the gateway has an open lease: it is then back,
and extends what it needs. A silent gateway's segments stay for `grace_period`, like those of a deleted object. The timer restarts when the gateway returns.
`gateway_that_returns_within_the_grace_period_has_time_to_retain_its_segments` fails without that. The case `expired_lease` passes.

**Cost.** The unfinished uploads of a gateway that never returns stay for a day, counted from the last election. A restarted gateway's stay for 10 minutes.
An upload that is interrupted for longer than `grace_period` gets 503, as a read of that duration can fail too.
