# Bug 1541: a receipt was complete beside the uploads of a lease that a rollback had lost

**Found by** a model that read the code. By the code, the receipt is complete while the nodes have the upload; that was not run. A model tester showed that such a rollback also let a rule destroy an undeleted version.

**Cause.** Nodes list their unknown segments only if the catalog knows of a possible loss. Without the lease, and without a report of its process, it knew of none.

**Fix.** A client uses a lease only once its opening is settled ([options](../possible-losses.md#a-lost-lease)).

**Test.** `receipt_lists_an_upload_whose_lease_a_rollback_has_lost`.

**Cost.** The first write of a process waits for a head, and so fails while the nodes can store none.
