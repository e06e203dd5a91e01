# Bug 228: cancelled reads accumulated in a stalled disk's queue

**Found by** a model tester, beside `stalled-helper-disk-blocks-other-repairs`: the queue grew to 826 requests in 120 s.

**Cause.** A cancelled read was dropped, with its buffer, only when its turn came.

**Fix.** A queue drops its cancelled reads whenever its length is a multiple of 64.

**Test.** `cancelled_reads_do_not_accumulate_behind_a_stalled_device` failed before. The tester's measurement was not repeated.
