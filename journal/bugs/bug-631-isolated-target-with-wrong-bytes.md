# Bug 631: wrong bytes were not listed until a repair had read them

**Found by** a model tester. Two operators stored wrong bytes with valid checksums, and a third was emptied behind a firewall. 10 of 10 GETs
failed, and `status --unrecoverable` listed none. The same held if the third node was down.

**Cause.** A gateway reported a wrong block only after it had decoded the stripe from others. Before the fix of bug 521, the firewall case was listed,
but only because a repair that reached no helper listed intact objects too.

**Fix.** If a read fails although four slots have sent the stripe, the gateway audits those projections against the digest root, and reports
the wrong ones to the catalog and to their nodes.

**Rejected.** Undoing the fix of bug 521: one firewall would again list intact objects.

**Test.** `isolated_target_with_wrong_bytes` failed before. It also passes with `--down`.

**Cost.** Such a read is followed by a background read of the segment's projections. Up to 4,096 wait per gateway; beyond that, the next read repeats the report.
