# Bug 522: after a restore, objects stayed unreadable if drained nodes had been retired

**Found by** a model tester. Three operators drained and stopped two of four nodes each after the backup. After the restore about a tenth of the
objects failed their GET, and `status --unrecoverable` listed them without a warning, although running nodes had every projection.

**Cause.** The restored map names the retired nodes as owners, and the real holders offer a group only to its owner. The retired nodes were
never marked out, because they exceeded `max_down_percent`. The runbook did not say to repeat drains.

**Fix.** In a restored catalog, `max_down_percent` does not apply to an operator while one of its working nodes has unconfirmed offers.
The new owners then copy from those nodes. The list warns while any node has such offers. The runbook says to repeat drains, and how to repeat
two replacements of one slot.

**Tests.** `down_nodes_of_a_restored_map_are_marked_out_if_their_operator_offers_groups` and `page_names_the_nodes_that_offer_groups`.

**Limits and cost.** Unless the drains are repeated, the outage lasts `mark_out_timeout`. Before level 5 a catalog does not record its restore, so
only the repeated drains end it. In a catalog that was ever restored, an offer that coincides with an outage of its operator lets the down nodes
be marked out, within `max_fill_percent`. That costs repair traffic and deletes nothing.
