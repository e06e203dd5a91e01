# Bug 1610: a receipt was complete while its gateway's cache had the erased content

**Found by** a model tester, with 25,000 cached segments and 40 writes that a restore had lost.

**Cause.** The purge named only the segments that the catalog lists as removed. It lists no lost write, and no removal after its trimming. Only the sweep removed those, in up to an hour.

**Fix.** The purge names the lost writes too. It also returns only after the first sweep since the gateway's start and the catalog's last restore, which covers what no receipt can name any more.

**Cost.** After a restart, a receipt waits for that sweep: 2 s per 1,000 cached segments.

**Test.** `test_receipt_waits_for_the_first_sweep_of_the_gateways_cache`.
