# Bug 900: the search over stripes gives up at 15 wrong stripes of two operators (open)

**Found by** a model tester, as a rest of bug 851. A third operator was wrong in one other stripe. The object stayed readable and unrepaired.

**Cause.** Six candidates per stripe exceed `MAX_ALTERNATIVE_BYTES`.

**Open.** No fix was tried. The search could keep only hashes, and fetch the selected blocks again. `search_memory_limit` is expected to fail.
