# Bug 950: concurrent listings on a slow link time out (open)

**Found by** a model tester. With 100 Mbit/s between the catalog and a gateway, 63 of 64 listings with pages of 2.3 MB got
503 when 32 ran at once. In sequence they took 6 s. 0.5.0 has it.

**Cause.** `CatalogClient::send_request` adds a replica every 200 ms, also while the first response is arriving. Up to five
copies then share the link, and none ends within 10 s.

**No fix was built.** A budget for hedges, or a growing delay, would slow the failover from two silent replicas, which is a
promised fault. A fix needs the transport to report the progress of an incomplete message.

**Test.** `hedged_listings`, expected to fail.
