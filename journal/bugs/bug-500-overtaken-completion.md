# Bug 500: an overtaken completion got 200 without an effect

**Found by** a model tester, in a recorded history. A DELETE was acknowledged during a completion, and a later listing still showed the upload. The completion
then got 200, and GET 404. With 30 ms to the catalog, 141 of 150 rounds showed it.

**Cause.** A completion could be ordered just before a concurrent write, like a PUT. But it removes its upload only at its commit, so listings
could show that it followed that write. [Bug 22](bug-022-partial-deletion.md) was the same mistake.

**Fix.** Only a PUT, a copy or the deletion of one key may be overtaken. A completion takes effect, or gets 503 and keeps its upload.

**Test.** `overtaken_completion_is_refused_and_keeps_its_upload` fails without the fix. The tester's script found no violation, and no round in which a completion succeeded after the listing.

**Cost.** A completion gets 503 if another write of its key commits during its second attempt.
Three concurrent completions of one key gave a 503 in 75 of 120 rounds (before the fix: 0 of 60), and two gave none. All 41 retries succeeded.
