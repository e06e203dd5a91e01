# The gateway's cache of stripes

At 1 Gbit/s a 60 MB study needs 480 ms on the hospital's link, whatever the cluster does. Only a local copy is faster.
[The manual](../docs/guides/cache.md) describes the result.

| Question | Chosen | Rejected |
|---|---|---|
| What is stored | Sealed stripes and the key stripe. A hit runs the authentication of a decoded stripe, so the cache needs no checksum, no sync and no index file | Plaintext saves one AES pass, and leaves files readable on a stolen disk. Projections need the decoder again |
| The key | The segment's ID, which is never reused | An object's name would need invalidation across gateways |
| The unit | A stripe is filled, and a segment is evicted | Whole segments: the 8 MB ranges of `aws s3 cp` would fill none. A file per stripe: 4 million files per TB |
| The policy | LRU, from the `lru` crate | `quick_cache`, which holds the manifests, resists scans by its description, and a prefetch is a scan |
| Which stripes a file has | Unknown: a hole fails authentication | A bitmap would need its own crash consistency. The cost is that a miss in a partial file is requested without lookahead |
| The sealed bytes | A decoded stripe is sealed again, and its tag must equal the received one | A copy before each decryption would change every decoding path, also without a cache |
| Deleted objects | A sweep asks for the verdict of every cached segment, 500 a second. It needs no state and no new message, and covers a gateway that was stopped. Release 0.8.0 kept them until eviction | A purge by the deleting gateway misses the other caches. A feed of deletions costs less for a large cache, but needs a cursor, a retention time, and this sweep after a gap |
| Prefetch | The command asks the running gateway on a Unix socket | A second writer of the directory would share neither its bound nor the memory. S3 GETs need an access key, and send every byte to the command |

A running read could insert a segment again after its purge, so the last 262,144 purged IDs are refused.

The first version read one stripe at a time from the directory: 6.1 GB/s, and 55 ms for a lone read of 60 MB, against 29 ms from nodes on loopback. Two at a time
give 7.2 GB/s and 40 ms, in one run each. Each stripe still costs three thread wakeups, so larger reads are the next step.
A cache that is too small to hit (100 MB for 1.4 GB) raised the gateway's CPU time from 0.58 to 0.70 s per GB.
