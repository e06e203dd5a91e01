# Bug 451: a client that corrected its clock could not overwrite its keys

**Found by** two model testers, in the unreleased fix of [bug 340](bug-340-queued-write.md). The JavaScript SDK on a host that was 10 minutes
fast adopted the first response's `Date`, and got 503 for its second PUT. A gateway and a client that had been 20 days ahead did too.

**Cause.** The catalog assumed that one client's signed dates never go back.

**Fix.** A mutation states the latest stored date that can refuse it. If its date is within 3 s of the gateway's clock, that is 6 s after
the present by the client's clock. Otherwise it is 30 minutes after, twice the skew that a signature may have.

**Tests.** `test_client_overwrites_after_it_has_corrected_a_fast_clock` and `date_from_a_corrected_clock_refuses_no_mutation` fail without the fix.

**Cost.** A request from a clock that is over 6 s fast looks new if a proxy has queued it for as long as that error, within 3 s. A gateway cannot tell
it from a request after a correction. A client whose clock is set back together with its gateway's gets 503 for its recent keys, for up to 30 minutes.

**Open: a gateway with a wrong clock.** A model tester showed that 503 also after a correction to a time over 3 s from the gateway's. Counting a date as current
if it agrees with two replicas fixed that, but lost writes, and was undone ([bug 611](bug-611-slow-replicas-and-queued-write.md)). **Expected failure:**
`test_client_overwrites_after_a_clock_correction_beside_a_wrong_gateway_clock`.

**Open: a small step.** After a step back of 3 to 5 s, the client gets 503 for up to 4 s. Its request is the same as one from a clock that is 3 s fast and
that a proxy has queued for 3 s, so accepting it could undo a newer write. **Expected failure:**
`test_client_overwrites_at_once_after_a_clock_correction_of_five_seconds`.
