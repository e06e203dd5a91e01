# An abandoned PUT undid an upload that began before it

**Found by:** a model tester, with `history/abandoned_put_undoes_overlapping_upload`. An acknowledged upload was
replaced by a PUT that had been abandoned seconds before its body was sent.

**Cause:** a row stored the position from its request's first byte. By reading, abandoned tags could reach such a
version in the same way.

**Fix:** `select_timely_start` replaces a start whose query began over 100 ms before the last byte: by a sampled
position, or else by a new query. A later start weakens the catalog's check for released owners, which is safe because a
release keeps uncommitted segments.

**Test:** `test_abandoned_put_does_not_undo_an_upload_that_began_before_it` fails on 0.3.0. The script undoes 0 of 3.

**Cost:** one catalog round trip after the last byte, if no sample is recent enough.
