# Bug 86: overload gives `ServiceUnavailable`, and slow refusals

**Found by:** an earlier model tester (`earlier/overload_makes_gateway_unready`).

**Symptom:** in one run on a busy machine, at five times the PUT capacity over 300 keys, 635 requests got
`ServiceUnavailable` and 37,524 got `SlowDown`. The gateway stayed ready.

**Cause:** in one run over 10 million keys, all 68,516 refusals were `SlowDown`. So the others are probably queued writes
whose key changed meanwhile, which I11 requires to be refused. Their messages were not recorded.

With 450 clients that each overwrite one key, 34 of 1,071 admitted PUTs got "the request was delayed, and another write may have
followed it", which confirms that. The case `overload`, with 3,000 clients, did not show it in four runs.

**Fix:** the refusal stays, as I11 requires. If the write has waited in an admission queue, its code is `SlowDown`. A write that
a pause or a slow catalog delays still gets `ServiceUnavailable`, as documented.

**Test:** `test_queued_write_does_not_undo_a_newer_one` now expects `SlowDown`, and fails without the fix. Three runs with 450
clients had no `ServiceUnavailable`.

**Open:** the refusals of up to 20 s on a gateway with one core, which `docs/admission.md` reports. Pacing explains 3.9 s at 8,192
connections; the rest was not examined. Without pacing, [goodput fell to 7%](admission.md). Expected failure, for the pacing only:
`refusals_of_all_connections_meet_the_latency_goal`.
