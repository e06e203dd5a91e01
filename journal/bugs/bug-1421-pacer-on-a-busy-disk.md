# Other programs' stalls limited repair for minutes

**Found by** the metric `coravel_disk_background_rate_limit` during the main job on a shared disk: three of twelve nodes had a limit, which lasts up to six minutes.

**Cause.** The pacer took any two stalled reads for an empty token bucket. Each further stall lowered the limit by 15%, down to 80 requests a second, although repair had not caused it.

**Fix.** A stall counts only on a device that is otherwise fast, which means a depth above 1. At a depth of 1 a read waits for one background request at most, so pacing cannot help it.
Stalls that others cause on an otherwise fast device still start the pacer.

**Test.** `repeated_pauses_of_a_device_that_is_slow_throughout_cause_no_pacing`: 72 requests a second before, and over 167 of the possible 170 after.
