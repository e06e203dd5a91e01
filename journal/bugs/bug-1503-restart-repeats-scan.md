# Bug 1503: a restart or a catalog outage repeated a sealed bucket's whole scan

**Found by** the model that wrote the external sort, which recorded it as a cost.

**Cause.** The sorted runs were stored, but not the scanner's ranges, and the merge removed each chunk when it read it.

**Fix.** Each run is stored with the scanner's position, at 64 MiB or after 5 s. The merge removes a chunk in the transaction that appends its last key, and continues
after the index's last key. The catalog refuses the checkpoint's cursor if it has lost that commit, as for any scan.

**Not changed.** A listing that fails after its response has started is aborted. Its status has been sent, and clients take an error document under 200 for an empty listing.

**Tests.** `sort_ends_although_each_sorter_does_only_a_part` and `test_scan_continues_after_a_restart`.
