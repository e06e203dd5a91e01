# Bug 443: a short pause backdated the rest of a steady upload

**Found by** a model tester. A gateway paused for 0.3 s early in an 80 s upload, and another client wrote the key 10 s later. The upload got 503
at its end. Nothing was lost.

**Cause.** `ArrivalClock::record_read` cleared `stalled_at` only after a single wait of 100 ms on an empty socket, which a steady sender never causes.

**Fix.** Shorter waits now advance `stalled_at` by their own duration, so the stall and all time in which the gateway did not wait still count as
time after the arrival. The first 5 s of waits after each stall do not advance it, because a proxy may forward its buffers slowly then.

**Rejected.** Clearing the stall once the waits add up to some limit: that dates an abandoned write after a newer one whenever the stall was long.

**Tests.** `each_pause_backdates_a_steady_upload_by_its_duration_and_the_allowance` fails without the fix. The tester's script passes.

**Cost.** An upload still gets 503 if the other write came within that lag of its end, where the order is in doubt. A proxy whose forwarding the stall
slows by over 5 s in short waits can now make an abandoned write look newer, as one wait of 100 ms already could.
