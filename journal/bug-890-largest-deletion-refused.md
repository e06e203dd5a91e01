# Bug 890: a small full catalog refuses a deletion of 1,000 keys (open)

**Found by** a model tester, on full file systems of 121 to 129 MiB. Requests of 500 keys passed, and so did 1,000 on 251 MiB.

**Cause.** The estimate of the pages that 1,000 keys copy, 32 MiB, exceeds the whole margin for deletions.

**Open.** No fix was tried. A smaller estimate would be no upper bound, as in [bug 613](bug-613-markers-keep-catalog-full.md).
`largest_deletion_is_admitted_on_a_file_system_of_128_mib` is expected to fail.
