# Bug 1609: `object restore` to a time whose writes were lost returned drafts, and deleted keys

**Found by** a model tester, after a catalog restore and an upload of the salvaged writes. The exit status was 0.

**Cause.** The command took the catalog's history as complete. Only lookups knew the dates of a loss.

**Fix.** Each restore and restart stores the date of the last mutation before it (level 10). A time between that and the next mutation is refused before any change, if the hospital has a loss
from then or later. The message names both dates.

**Cost.** The time is also refused after a restore that lost nothing. The earlier date then selects the same state.

**Tests.** `test_object_restore_refuses_a_time_whose_writes_may_be_lost`, `dates_are_ambiguous_after_a_restart_until_the_gateway_confirms`.
