# Bug 1546: a drain never ended after a restore

**Found by** a model that read the code.

**Cause.** A segment that the lost history has collected exists nowhere. The new owner never became complete, so it released no previous owner.

**Fix.** The leader also releases if each segment that the owner lacks is unrecoverable, and every previous owner runs and reports it absent. A released node still deletes a live projection only after the owner has confirmed it.

**Test.** `previous_owner_is_released_if_the_owner_lacks_only_segments_that_exist_nowhere`, `test_drain_ends_beside_collected_objects`.
