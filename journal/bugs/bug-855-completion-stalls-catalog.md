# Bug 855: a completion that omits most parts of a huge upload stalled the catalog

**Found by** a model, from the remaining cost of [bug 502](bug-502-large-deletion-stalls-catalog.md). It uploaded 131,071 segments of 4,000 bytes to release 0.5.0,
once for each row, on tmpfs and a shared machine:

| The completion names | It takes | The slowest concurrent HEAD |
|---|---|---|
| All 100 parts, in a command of 19 MB | 2.6 s | 0.38 s |
| One part | 1.3 s | 0.87 s |

Both succeeded without an election, but a leader hands over after 1 s without an applied entry.

**Cause.** `complete_upload` superseded every segment of the omitted parts in its own command.

**Fix.** From feature level 6 it queues them, as an abort does. They keep the name that the object inherits, so their keys have another prefix than those of the object's deletion,
and `status` does not attribute them to the object.

**Tests.** `completion_queues_its_omitted_parts_from_feature_level_6` fails without the fix. `queued_parts_neither_name_the_completed_object_nor_collide_with_its_deletion`
covers the shared name. The second row became 0.4 s and 0.11 s, with a development build.

**Cost.** That of bug 502. A completion still reads all segments that it keeps in one command.
