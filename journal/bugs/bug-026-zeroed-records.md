# Bug 26: detected damage was not repaired

**Found by** a model tester: `store/zeroed_records_overflow_absence_queue`. Of 6,000 zeroed records about 1,025 were repaired.

**Cause.** A zeroed record was reported as an absence. Absences were dropped beyond 1,024, after a catalog error, at a restart, and
above a watermark that another pending segment held down, although the listing had passed them.

**Fix.** A zeroed record goes to the damage queue after the delay that audits need, or at once if the absence queue is full.
A load reports every mark in the group's index.

**Tests.** Each failed before: `zeroed_record_is_reported_although_the_queue_of_absences_is_full`,
`zeroed_record_above_a_lowered_watermark_is_repaired` and `damage_mark_is_reported_again_after_a_restart`. The script passes.
`frozen_directory_is_read` expected no report for its marked record, and now expects exactly that one.
