# Bug 901: the search over stripes takes a busy helper for a mismatch (open)

**Found by** a model tester, in the fix of bug 851. Of 72 repairs, 6 to 8 counted as unrecoverable until their retry. Before that fix, they were never restored.

**Cause.** `restore_by_search` drops a source after any fault, and then returns `DigestMismatch`.

**Open.** No fix was tried. It should return transient faults, as `restore_by_stripes` does. `search_with_busy_helper` is expected to fail.
