# Bug 244: damage to acknowledged log entries passes for an interrupted append

**Found by** a model that read the documents, which admitted it. It was not reproduced on real processes, which needs a power failure.

**Cause.** The log's end marker was synced only at checkpoints. After a power failure, a damaged entry beyond it was dropped silently, with all
later ones. That made an old disk, and two of those can lose commits.

**Fix.** The marker is synced before an append is acknowledged.

**Test.** `append_is_not_acknowledged_before_its_end_marker_is_durable` fails if the acknowledgement does not depend on that sync.
The existing damage tests cover entries before the marker.

**Cost.** Each batch of appends takes two `fdatasync` calls in sequence, not one. That was not measured.
