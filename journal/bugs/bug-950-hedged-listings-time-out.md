# Bug 950: concurrent listings on a slow link time out

**Found by** a model tester. With 100 Mbit/s between the catalog and a gateway, 63 of 64 listings with pages of 2.3 MB got
503 when 32 ran at once. In sequence they took 6 s. 0.5.0 has it.

**Cause.** `CatalogClient::send_request` adds a replica every 200 ms, also while the first response is arriving. Up to five
copies then share the link, and none ends within 10 s.

**Rejected.** A budget for hedges, or a growing delay, would slow the failover from two silent replicas, which is a
promised fault.

**Fix.** The transport tells whether bytes of a message of 64 KiB or more have arrived from a peer in the last 200 ms, and a request adds no replica while that holds for one that it has asked.
The test is per peer, not per stream: of 32 replies on one link, most have not begun after 200 ms. Small replies do not count, so a busy replica's slow answer is still hedged,
and a silent one as early as before.

**Test.** `hedged_listings`.
