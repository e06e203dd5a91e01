# Bug 1012: the case `leader_clock_step` was always skipped

**Found by** a model tester, who ran the fixed cases directly: it exited with 2, which CI reports as a skip.

**Cause.** Since the fix of bug 822, its slow gateway refused the writes of a client with a correct clock.

**Fix.** That client now signs with the gateway's clock. The clock offsets and the expected responses are unchanged.
