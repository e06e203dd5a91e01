# Bug 304: the fix of bug 300 stopped urgent repair through a slow disk

**Found by:** a model tester, with `slow-helper-stops-urgent-repair`. At 0.3 s per read, 0 segments were restored in 60 s and 172 in 120 s, against 749 with 0.3.0.

**Cause:** a first block took over 2 s, so every group was aborted once and demoted. Urgent segments then had one batch of class Read in place of four.

**Fix:** batches of class Read are never preempted, and stalled urgent groups use every free one.

**Test:** `slow_urgent_groups_keep_all_batches_of_class_read` failed before the fix. The script passes with 637 segments in 120 s (one run).
Its last sample counted all remaining segments as unrecoverable; the cause was not traced.

**Cost:** a stalled helper can hold the four batches of class Read for `stall_timeout`, as in 0.3.0. Other urgent segments then run as class Repair.

A second model tester saw repair stall for 70 s in 1 of 4 runs, and traced the unrecoverable count to
[bug 310](bug-310-saturated-disk-counts-as-failed.md). After that fix and the second one of [bug 303](bug-303-saturated-disks-stop-repair.md), the script of bug 310 restored 548 and 566
segments in 120 s (one run after each), without such a stall and with none unrecoverable. 0.4.0 restored 748 in one run. About a fifth of the attempts still reach `stall_timeout`.
