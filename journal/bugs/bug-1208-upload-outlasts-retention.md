# Bug 1208: a multipart upload that outlasted its retention got none

**Found by** a model tester, in a bucket with a default retention.

**Cause.** A named retention replaced the default, even if it had passed.

**Fix.** From level 10, the default applies if the named date has passed on both the date clock and the gateway's.

**Test.** `default_replaces_a_retention_that_has_passed_on_both_clocks`.
