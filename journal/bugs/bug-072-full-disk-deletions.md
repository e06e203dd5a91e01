# Bug 72: deletions on a full disk grew memory without a bound

**Found by** a model tester: `store/full_disk_deletions_grow_memory`.

**Cause.** Each removal of the index appended every live record to the unindexed entries again.

**Fix.** It replaces them.

**Test.** `deletions_on_a_full_disk_do_not_accumulate_entries` failed before. The script passes.
