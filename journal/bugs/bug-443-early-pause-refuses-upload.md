# Bug 443: a short pause backdates the rest of a steady upload (open)

**Found by** a model tester. A gateway paused for 0.3 s early in an 80 s upload, and another client wrote the key 10 s later. The upload got 503
at its end. Nothing was lost.

**Cause.** `ArrivalClock::record_read` clears `stalled_at` only after a single wait of 100 ms on an empty socket, which a steady sender never causes.

**A fix was undone** ([bug 610](bug-610-drain-after-pause.md)). It advanced the stall's date by all shorter waits beyond the first 5 s, and passed the test. But such waits
also occur while a proxy forwards what it buffered during the stall, for any length of time, so it turned a refusal into a lost write. The gateway
receives the same bytes at the same times in both cases.

**Test.** Expected failure: `early_pause_refuses_upload`.
