# Bug 106: deleting objects did not end the refusals of a full catalog

**Found by** a model that read the manual. After every object was deleted, uploads still got 503.

**Cause.** Admission counted the file system's free space, and not the state file's reusable pages. The file seldom shrinks.

**Fix.** The state machine counts the bytes by which its rows are below their peak, and stores that number at each checkpoint, in a table
that no snapshot or hash includes. New data may use the reserve by four times that number, which is what the rows were charged. The
estimate is too high after scattered deletions, which leave pages half empty. So the credit ends above the threshold of deletions, and
is used up when the rows are back at their peak.

**Rejected.** redb reports its free pages only through `stats`, which walks every tree inside the write transaction.

**Tests.** `full_catalog` and `removed_rows_admit_new_data_above_the_threshold_of_deletions` fail without the fix. The first also checks
the refusal's message. `freed_bytes_are_the_distance_from_the_peak_and_survive_a_restart` covers the count.

**A regression.** A model tester showed that the first floor, a quarter of the deletions' margin, was below the charge of a cleanup on file
systems under 2.5 GiB. Uploads took the difference, and no projection was erased any more. The floor now includes the charge of a deletion
of 1,000 keys (`new_data_leaves_the_space_of_a_cleanup_and_of_the_largest_deletion`).

That left small file systems no credit, and markers of long keys could cancel it: [bug 613](bug-613-markers-keep-catalog-full.md).

**Limits.** Rows that an earlier release removed give no credit. Deletions near their threshold are limited in rate, because each key is
charged 32 KiB for 3 s, which keeps the log writable. At 1 MiB below the reserve of a 64 MiB file system, 1,600 objects were deleted in 40 s.
By calculation, the default reserve of a disk of 20 GiB or more admits about 5,000 a second.
