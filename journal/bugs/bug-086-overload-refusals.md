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

**The remaining `ServiceUnavailable`:** the script still got 217 beside 34,352 `SlowDown`. Of 51 such errors that a build with more logging
recorded, 43 were refusals for the order of writes that had not waited in a queue: an overload also slows the writes that are admitted at once.
That refusal, and `Conflict`, are now `SlowDown` if any request had to wait in a queue during the write.
`test_write_that_started_at_once_is_refused_with_slow_down_if_others_waited` fails without that. The script then passed twice, and three runs on
fewer cores had no `ServiceUnavailable`.

The other 8 were `TooFewOperators` with an empty reason, from a debug build at a load average of 470. The probes had succeeded, so other
transfers must have marked the nodes as failed again before the group was chosen. That did not recur, and is unchanged.

**A limit:** the refusals of up to 20 s on a gateway with one core, which `docs/internals/admission.md` reports. Pacing explains up to 3.9 s. The load generator
also counts the wait for one of its 6,000 connections, which grows until its timeout of 20 s while over 2,000 requests a second must be refused.
No pacing meets both goals: a refusal costs a fifth of a small read, so refusing four times the capacity promptly takes 80% of the core.
Without pacing, [goodput fell to 7%](../admission.md). A default of 600 connections per core would meet the goal, but would close the 5,500 slow transfers that one core serves today, so it is advice in the manual.
Test: `delay_of_refusals_grows_with_the_connections_per_thread`.

A second model checked the argument, and that the test asserts the behaviour which the manual states.
