# Bug 1741: a hung disk under the name index blocked sealed listings without end

**Found by** a model tester (`hung_index_disk_blocks_sealed_listings`), who froze the file system of `data_dir`. Listings sent spaces until it was thawed, and 601 of them took
all 512 threads of the blocking pool. The gateway stayed ready.

**Cause.** Only an I/O error replaced the index file, and the number of its jobs had no bound.

**Fix.** Once one system call on the file lasts 60 s, its jobs fail and the gateway builds the index in memory, as after an error. At most 64 jobs run at once.
A timeout for a whole job would be wrong, because opening a large file verifies all of it. A shorter one would make a saturated disk cost a scan and the index's memory.

**Test.** `hung_file_is_replaced_by_memory`.
