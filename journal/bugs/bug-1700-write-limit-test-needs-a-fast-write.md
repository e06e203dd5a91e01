# Bug 1700: the test of the write limit's growth needed a write of under 1 s

**Found by** a model, by reading the test. It has not failed by itself. With a sleep of 1.1 s before its write, it fails.

**Cause.** `idle_gateway_starts_more_writes_once_one_has_its_ticket_and_is_stored` first polled its two waiters after the write, so they arrived then.
An arrival after `VALIDATION_INTERVAL` sets a limit that was not exceeded to twice the demand, and both waiters started. The gateway was right.

**Fix.** The waiters arrive before the write, and the test also requires that both wait until then. It passes with that sleep.
