# Bug 300: one stalled disk stopped the repairs that did not need it

**Found by:** a model tester, with `stalled-helper-disk-blocks-other-repairs`. About 200 segments were restored every 20 s, against 2,610 in 5 s with the process paused.

**Cause:** the helper sends keepalives, so a batch without a spare helper held its capacity for `stall_timeout`. Healthy batches ended, and stalled ones accumulated.

**Fix:** a batch that receives nothing for 2 s demotes its group (see bug 32), and is aborted if other segments wait. The group is the unit because the target
cannot tell which helper stalls before `stall_timeout`. At that timeout all stalled groups that need the helper are parked, so that they do not fill the
listing limit. A first version parked only the group of the batch, which is one group in 20 s.

**Test:** `stalled_helper_does_not_block_segments_with_four_other_helpers` fails without the fix. The script passes.

**Cost:** where load starves class Repair for 2 s, a batch may be aborted and lose its received bytes.

**Urgency,** which a model found in this journal: a stalled helper never counted as lost, so its segments kept the rate limit and the order of
segments with five projections. The target cannot tell it from a saturated one, but the helper can (bug 310), and reports its disk as failed after 60 s. The hints now
name failed disks, and a target treats them like nodes that are down. `helper_with_a_failed_disk_counts_as_lost_for_urgency` and
`hints_tell_a_failed_disk_from_a_full_one` failed before. The status already counted such a disk as lost.

**Limits:** a helper that sends a message every 2 s does not count as stalled. Stalled groups can fill the listing limit between two timeouts, for at most
`stall_timeout`.
