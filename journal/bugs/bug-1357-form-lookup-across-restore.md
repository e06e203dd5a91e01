# Bug 1357: a lookup that spanned a restore took a sealed bucket for plain

**Found by** a model tester, once: after a restore, a gateway that knew a sealed bucket accepted PUTs into its plain predecessor. It did not repeat.

**Cause,** from reading. The gateway read the sealed bucket's entry, and then its name key. If the restore came between them, the key was absent, and the plain form was cached without the check of the gateway's history.

**Fix.** An absent name key makes it read and check the entry again.

**Test.** None reaches the window between the two queries. `test_gateway_follows_a_bucket_that_is_created_again` covers the ordinary path.
