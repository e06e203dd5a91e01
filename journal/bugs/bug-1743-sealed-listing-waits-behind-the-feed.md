# Bug 1743: a bulk deletion can block the listings of a sealed bucket (open)

**Found by** a model tester (`sealed_listing_starves_behind_deletions`). Beside 7,000 to 11,000 deleted keys a second for 30 s, a gateway with a round trip of 40 ms listed an
unchanged prefix in 36 to 40 s with keys of 1,000 bytes, and in 4.8 s with 200 bytes. A plain bucket took 0.2 s. The load average was 300 to 400.

**Cause.** A page needs one query that reaches the end of the feed. The gateway reads the feed one batch at a time, and nothing slows the writers.

**Not fixed.** These options were judged on paper, and none was tried.

| Option | Verdict |
|---|---|
| Several queries of the feed at once | Raises the rate at which it starts, up to the link's |
| Append nothing for a deletion that changes no row | Does not cover the deletion of real objects |
| A page's query omits changes that left no row, and does not advance the cursor | The most promising: the page already confirms each proposed key. It needs a new query, and does not cover delete markers in a listing of versions |

**Test.** `test_sealed_bucket_is_listed_while_its_feed_exceeds_the_link`, a long test that is expected to fail.
