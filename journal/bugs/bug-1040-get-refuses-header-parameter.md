# Bug 1040: a GET got 400 if its `Cache-Control` header differed from that parameter

**Found by** a model tester, in the fix of [bug 960](bug-960-presigned-header-parameters.md). A browser's reload adds such a header. No release has it.

**Cause.** The parameter counted as a header in every request, although only a write stores it.

**Fix.** Reads ignore it, and after a second tester's check also the other parameters that bug 960 added.

**Test.** `test_read_accepts_a_cache_control_header_that_differs_from_its_parameter` fails without the fix.
