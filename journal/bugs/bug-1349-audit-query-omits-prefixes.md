# Bug 1349: `audit query` omitted the erasure of a prefix

**Found by** a model tester. A patient's history lacked `Erase` and its receipt, with exit status 0.

**Cause.** The query never compared a record's `prefix`.

**Fix.** A record without keys matches if its prefix overlaps the query. A batch with keys still matches only by those.

**Tests.** `erasure_of_a_prefix_matches_each_query_that_overlaps_it`.
