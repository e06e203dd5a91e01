# Bug 1356: a sealed bucket's index was never built on a slow link

**Found by** a model tester. At 2 Mbit/s every listing was aborted, while release 0.9.0 listed after 34 s.

**Cause.** The scan sent four queries of up to 1 MiB at once. They shared the link, so all four timed out, and the build started again.

**Fix.** A round has as many queries as the previous round's duration allows within half of the timeout. The first round, and one after a failure, have one.

**Tests.** `round_fits_its_timeout_on_a_slow_link` covers the rule. The tester's script, with `tc`, showed the bug and its end.
