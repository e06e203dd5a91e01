# Bug 1348: `--max-retention 10years` refused a default retention of 10 years

**Found by** a model tester. It got 403 unless the number of years was a multiple of 4.

**Cause.** A default in years is rounded up to whole days, and the key's limit is not.

**Fix.** The limit is compared with the period before its rounding.

**Tests.** `test_limit_in_years_allows_an_equal_default_retention`.
