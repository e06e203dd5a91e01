# Bug 851: wrong bytes in different stripes of two operators were never repaired

**Found by** a model tester, as a lead. Two operators had wrong bytes with valid checksums in different stripes, and a third was emptied. Each stripe had four
intact blocks, so P4 applied, but release 0.5.0 did not restore the projections.

**Cause.** Every four helpers included a wrong one. A repair by stripes ran only after a missing block, and took each block from the first source that had it.

**Fix.** After those fail, the target takes each stripe from every source and its own copy, and [searches](../../docs/internals/repair.md#damaged-sources) for the combination with the writer's digest.
The digest is a hash of the blocks' hashes, so a combination costs 32 hashed bytes per stripe. The requests are those of a repair by stripes, so helpers of earlier releases serve them.

**Tests.** `wrong_bytes_in_different_stripes_of_two_operators_are_restored_beside_an_empty_third` fails with 0.5.0. `stripe_search.rs` has the search's own.

**Open.** Five projections detect a wrong block but do not locate it, and the format has no digest per block. So the search is exponential, and is bounded.
`many_interleaved_wrong_stripes_are_restored` is expected to fail. Only a gateway, which has the stripes' authentication tags and the key, could decide each stripe.

**Cost.** Each round of attempts on a segment with irreparable wrong bytes reads it up to once more from each source, and hashes up to 64 MiB at background priority.
Since [bug 900](bug-900-search-memory-limit.md), a search holds only the hashes of its alternatives.
