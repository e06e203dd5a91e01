# Bug 360: a transfer's free buffers accumulated in every thread

**Found by:** `test_memory_does_not_grow_with_object_size`, which failed once on a busy machine with 302 MiB against 300.

**Cause:** the buffer pool has a shard per thread, and a thread with an empty shard mapped new memory. A transfer that moves among
the threads left a segment's buffers in each. Only the pool's limit of 1 GiB of free buffers bounded that, and `memory_bytes`
does not count them.

**Fix:** a thread takes a free buffer of another shard before it maps one. The test's peak fell from 249, 261 and 292 MiB to 135,
138 and 144 MiB, on a busy machine with 32 cores.

**Test:** `small_regions_are_reused_by_another_thread` fails without the fix.

**Cost:** a miss takes up to 64 locks before it maps memory. Throughput was not measured.
