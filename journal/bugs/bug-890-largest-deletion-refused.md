# Bug 890: a small full catalog refuses a deletion of 1,000 keys

**Found by** a model tester, on full file systems of 121 to 129 MiB. Requests of 500 keys passed, and so did 1,000 on 251 MiB.

**Cause.** The estimate of the pages that 1,000 keys copy, 32 MiB, exceeds the whole margin for deletions.

**Options.** A smaller estimate would be no upper bound, as in [bug 613](bug-613-markers-keep-catalog-full.md).
A default reserve that holds the charge needs over 40 MiB, a third of such a file system. It was rejected by calculation: an upgrade would make a catalog that is 70% full refuse uploads,
to avoid a 503 that has no effect and that a smaller request avoids.
A new replica now refuses a file system under 200 MiB. Test: `smallest_permitted_file_system_admits_the_largest_deletion_and_recovers`.
