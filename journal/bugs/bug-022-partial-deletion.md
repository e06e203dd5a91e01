# DeleteObjects left some of its keys

**Found by:** a model tester, with `s3/delete_objects_partially_overtaken`: 200, and keys remained whose PUTs provably
preceded the deletion of another key.

**Cause:** the second attempt could be overtaken, which the catalog decides for each key.

**Fix:** only a deletion of one key may be overtaken. Any other takes effect whole or is refused, at every feature
level.

**Test:** `test_deletion_that_is_overtaken_in_one_key_deletes_no_other` fails on 0.3.0. The script finds 0 violations in
189 rounds.

**Cost:** DeleteObjects gets 503 if its keys are written during both attempts.
