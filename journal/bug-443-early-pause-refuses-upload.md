# Bug 443: a short pause backdates the rest of a steady upload (open)

**Found by** a model tester. A gateway paused for 0.3 s early in an 80 s upload, and another client wrote the key 10 s later. The upload got 503
at its end. Nothing was lost.

**Cause.** `ArrivalClock::record_read` clears `stalled_at` only after a single wait of 100 ms on an empty socket, which a steady sender never causes.

**No fix was attempted.** Shorter waits also occur while a proxy forwards what it buffered during the stall. Adding them up could date an
abandoned write after a newer one, and so turn a refusal into a lost write.

**Test.** Expected failure: `early_pause_refuses_upload`.
