# Bug 224: one replica's wrong row moved a watermark past a missing projection

**Found by** a model that read the code. A model tester showed it on a cluster with `wrong-index-row-skips-repair`, which now passes.

**Cause.** A node took one replica's word for a page of the index, and for the verdict that prevents or cancels a repair.

**Fix.** A listing with a page, and each verdict other than "live", is requested from two replicas. A segment is live if either says so.

**Test.** `one_page_that_omits_a_missing_segment_does_not_raise_the_watermark` and
`one_wrong_verdict_neither_prevents_nor_cancels_a_repair` failed before.

**Cost.** Under writes and in a rebuild the catalog serves each listing twice. A node that reaches only one of several replicas
lists no new entries. The effect on speed was not measured.
