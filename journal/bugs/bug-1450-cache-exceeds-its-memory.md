# Bug 1450: the memory cache occupied four times its size

**Found by** a model tester. One client read twelve objects cyclically through a cache of 512 MiB, and the gateway kept 1.6 to 2.1 GiB resident.

**Cause.** Each stripe was a `malloc` block. An evicted one returned to the arena of the thread that had allocated it, so each arena could grow to the cache's size.

**Fix.** The cache stores stripes in blocks of 1 KiB, reuses them from one list, and charges each block with its overhead. The pool of large buffers would have left
the same fault to objects under 16 KiB, and would have charged a stripe up to 2.5 times its size. A hit already copied its stripe; a miss now copies it once more.

**Test.** `test_memory_cache_stays_near_its_size`: 800 MiB of growth for a cache of 256 MiB before, and under 384 MiB after.
