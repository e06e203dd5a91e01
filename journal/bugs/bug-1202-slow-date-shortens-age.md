# Bug 1202: objects from a time of slow catalog clocks expired at their correction

**Found by** a model tester, with all catalog hosts 40 days slow and a 30-day rule.

**Cause.** Two clocks checked the end of an age, but one dated its start.

**Fix.** From level 10, a version or an upload stores the gateway's date if that is later, and its expiry is delayed by the difference.

**Test.** `age_that_starts_under_a_slow_date_clock_counts_from_the_gateways`.
