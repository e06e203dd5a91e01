# Bug 303: saturated disks stopped repair, and intact segments counted as unrecoverable

**Found by:** a model tester, with `saturated-disks-stop-repair`. With reads on disks of 15 MB/s, 0 to 6 of 60 MB were restored, and up to 27 of 30
readable segments were reported as unrecoverable.

**Cause:** sixteen batches divided repair's 3% of a disk, so each reached `stall_timeout` and lost its work. The timeout excluded the helper, and a segment
with fewer than four helpers left was parked as unrecoverable.

**Fix:** once a batch has waited for half of `stall_timeout`, demoted segments (bug 300) use free capacity for one batch only, and the newest stalled
batches are aborted. Each batch that never waits for a third of `stall_timeout`
adds one. A segment that is parked after a timeout has failed, but is not unrecoverable.

**Test:** `batches_that_queue_beyond_the_stall_timeout_are_reduced_and_not_unrecoverable` failed before the fix. The script reports no unrecoverable segment.

**Second cause:** the script, which requires 11.25 MB in 150 s, still got only 10 MB. The reads of the 31 aborted batches stayed in each helper's queue, and each
used one turn of repair's share, about 2 s. So the first two remaining batches reached `stall_timeout`. The disk scheduler now drops a cancelled read
at the head of its queue. `cancelled_reads_use_no_share_of_a_saturated_disk` failed before. The script then got 24 and 16 MB in two runs, on a busy machine.

**Failed attempt:** reducing the batches only at the timeout gave 14 and 10 MB, so the script failed once in two runs.

**Cost:** the aborted batches lose their work. A disk that delays even one batch per target beyond `stall_timeout` still needs a higher value.
