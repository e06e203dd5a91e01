# Bug 1541: a receipt was complete beside the uploads of a lease that a rollback had lost

**Found by** a model that read the code. The simulation then showed a complete receipt, while all six nodes had the upload.

**Cause.** Nodes list their unknown segments only if the catalog knows of a possible loss. Without the lease, and without a report of its process, it knew of none.

**Fix.** A client uses a lease only once its opening is settled ([options](../possible-losses.md#a-lost-lease)).

**Test.** `receipt_lists_an_upload_whose_lease_a_rollback_has_lost`.

**Cost.** The first write of a process waits for a head, and so fails while the nodes can store none.
