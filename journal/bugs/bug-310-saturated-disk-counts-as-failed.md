# Bug 310: a saturated disk counts as failed

**Found by** a model tester: `status` counted over 2,000 readable segments as unrecoverable, in 48e8120 too.

**Cause.** The disk check allows 60 s for several operations, which queue behind repair's reads.

**Fix.** An overdue check fails the disk only once the device has, for 60 s, completed no request or held one that is not a read. Time in the
scheduler's queue does not count. Completions alone, as the tester suggested, would hide a frozen file system that still serves reads.

**Tests.** `slow_check_is_a_stall_only_if_the_device_has_stalled` fails with the previous rule, and
`stall_is_time_without_completions_or_the_age_of_a_running_flush` covers the measure. The script `saturated_disk_counts_as_failed` passes.

**Cost.** A device that takes 60 s for one write or sync still counts as failed.
