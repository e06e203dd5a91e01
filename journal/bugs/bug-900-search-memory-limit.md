# Bug 900: the search over stripes gave up at 15 wrong stripes of two operators

**Found by** a model tester, as a rest of bug 851. A third operator was wrong in one other stripe. The object stayed readable and unrepaired.

**Cause.** Six candidates per stripe exceeded the limit of 4.5 MiB on alternative blocks.

**Fix.** The search keeps only hashes, and that limit is gone. A repair by stripes then fetches the blocks with the selected hashes, and the commit checks the writer's digest as before.

**Test.** `six_candidates_in_most_stripes_do_not_end_the_search` fails with an equivalent limit of 72 alternatives. The tester's script failed before, and passed twice after.

**Cost.** A successful search fetches the projection at least once more. One that fails reads every stripe from every source, where the limit could end it early.
