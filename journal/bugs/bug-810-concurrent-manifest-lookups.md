# Bug 810: concurrent first reads of one very large object overloaded the catalog

**Found by** a model tester. Of 256 ranged GETs of an object with 122,880 segments, over 200 got 503, and the catalog's leader changed.

**Cause.** Each read that found no current manifest in the cache requested all 10 MB of it.

**Fix.** While four lookups of a key are pending, further ones wait for the first response. Each then sends its own query with the cached version,
so reads stay linearizable. Sharing only cache misses would not cover a cached version that has been overwritten.

**Tests.** `test_concurrent_reads_of_a_new_version_transfer_at_most_four_manifests` fails without the fix. The unit tests of `lookup_limiter` cover failures, cancellation and the timeout.

**Second fix.** No read failed then, but the leader still changed in 3 of 11 rounds: a replica ran the first lookups on the threads that send its heartbeats.
It now loads a manifest of over 256 segments on a blocking thread. The leader then changed in 0 of 8 rounds. `bounded_query_loads_no_manifest_above_its_limit` covers the limit.

**Cost.** A read of a busy key can wait for one more lookup, and fails up to 5 s later while the catalog is unavailable. First reads of many
such objects at once, or through many gateways, still transfer each manifest. That was not measured.
