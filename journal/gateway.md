# The S3 gateway

All figures are from a 32-core AMD EPYC (Zen 5) VM with data on tmpfs. The machine was shared with
compilers throughout (load average 10 for the MD5 table, 55 to 180 for the rest), so throughput
meant nothing and only CPU time is compared. Every throughput claim needs a quiet machine.

## MD5 for the ETag

rclone deletes an upload whose single-part ETag is not the plaintext MD5, so every written byte is
hashed. The write budget is 4.5 CPU-s per GB, and the `md-5` crate alone takes 1.8.

One core, 256 KiB per stream, median of 5, GB/s:

| Implementation | GB/s |
|---|---|
| md-5 0.11 | 0.56 |
| aws-lc-sys 0.48; fast-md5 1.0 | 0.72; 0.72 |
| md5-simd 0.2; md5-many 0.1.0-alpha.4 | 0.74; 0.74 |
| md5-many, 3 / 4 / 6 / 8 / 12 streams | 0.53 / 0.68 / 0.20 / 2.24 / 2.15 |
| md5-many, 16 / 24 / 32 streams | 5.04 / 3.43 / 9.50 |
| md5-many, 16 streams of unequal length | 1.67 |

The assembly versions all reach the limit of MD5's dependency chain. Only hashing several streams at
once gets further, and of these crates only md5-many does that incrementally. Its speed collapses for
partial vectors and unequal lengths. So `md5_pool.rs` always passes it 16 block-aligned inputs of one
length, and fills idle lanes with duplicates. It is a pre-release, so the version is pinned and the
pool is tested against `md-5`.

Gateway CPU-s per GB, 32 concurrent 60 MB PUTs over 4 gateways, three alternating runs:

| Variant | Request threads | MD5 threads | Sum |
|---|---|---|---|
| On the request's task | 3.84, 3.84, 3.94 | | 3.84 to 3.94 |
| One thread per stream | 2.55, 2.66, 2.36 | 1.77, 1.83, 1.71 | 4.07 to 4.49 |
| Lanes from 8 streams | 2.67, 2.58, 2.43 | 1.15, 1.00, 0.99 | 3.42 to 3.82 |
| **Lanes from 4 streams** | 2.58, 2.72, 2.63 | 0.78, 0.84, 0.74 | 3.36 to 3.56 |

Threads alone cost CPU time; they only overlap MD5 with encoding. Lanes trade speed per stream for
CPU time: a lane runs at 0.32 GB/s, so with four uploads in flight a 60 MB body needs at least 190 ms
instead of 81 (computed from the first table). Four lanes still fill a 10 Gbit/s link. The cost falls
further with more uploads per gateway, to 0.2 CPU-s per GB with 16 busy lanes (also computed).

A wrong guess: pooling bodies from 64 KiB. With 0.3 MB objects the MD5 threads took 1.7 to 1.8 CPU-s
per GB, so lanes seldom filled, and the gateway's total rose from 6.9-7.2 to 7.5-7.9. Bodies under
1 MiB are now hashed on the request's task.

## Page faults on the write path

The gateways took 115,000 to 130,000 page faults per GB written with the pool, and 60,000 without it.
A chunk that waits for MD5 pins hyper's read buffer, so hyper allocates another, and glibc returns each
freed one to the kernel. Raising the trim and mmap thresholds (`allocator.rs`), by itself, two
alternating runs: 104,000 and 107,000 faults per GB fell to 64,000, and the request threads' 2.80 and
2.73 CPU-s per GB fell to 2.20 and 2.37. Most of the remainder is the first use of about 500 MB per
gateway in a short run. Another allocator for the whole binary was not tried, because it would also
change the memory of 1,000 idle nodes.

In a profile of 0.3 MB GETs, s3s, hyper and the gateway's own code took 9% of the gateway's samples,
the allocator 11% and the kernel 44%, much of that in wakeups. The S3 layer is not the bottleneck.

## Allowlists instead of denylists

s3s routes an unknown subresource to the plain operation: `DELETE /bucket?metadataConfiguration`
deletes the bucket, and `PUT /bucket/key?renameObject` overwrites the key with nothing. It also parses
dozens of headers that an implementation can forget. So `access/policy.rs` lists what each operation
implements, and everything else is `NotImplemented`, including what S3 adds later. Only GetObject and
HeadObject ignore unknown parameters, since they change nothing.

A listing keeps an entry whose manifest fails authentication. Failing the page hid up to 999 good objects, and
omitting the entry would make a mirroring tool delete its own good copy.

## What s3s 0.14.1 leaves to the gateway

Checksums, the decoded length and CORS. Found by reading its source:

| Behaviour | Response |
|---|---|
| It buffers a POST form, up to 5 GB, before the access check | Refused by content type first |
| A wrong hash of an XML body becomes a 500 | The access check reads and verifies the body first |
| It writes CR into XML literally, which a parser reads as LF | Escaped afterwards |
| It ignores headers that SDKs move into a presigned URL | Copied back into headers |
| It parses a list in `If-Match` as one tag, and refuses `Expires: 0`, several ranges and non-ASCII headers | It does not receive conditions, ranges or stored headers |
| It refuses most character references above U+FFFF | Replaced by UTF-8 first |

hyper sends no `100 Continue` for an empty body. botocore then hangs on its next upload over that
connection, so such a response closes the connection.

## Signatures

s3s verified signatures at first, and the gateway added the checks that s3s omits: unsigned `x-amz-*` headers, the
lifetime of presigned URLs and SigV2 clock skew. So two parsers read each request, and they disagreed twice. s3s took
any token as the algorithm, where the gateway found a forged `SignedHeaders=`. And the gateway checked `Date`, then
copied an old `x-amz-date` from the query into the headers, which s3s verified.

| Option | Consequence |
|---|---|
| s3s 0.16 | Needs Rust 1.96 |
| Parse strictly, and pass s3s a rewritten header | Still two interpretations of dates and modes. SigV2 and chunk signatures stay in variable time. The region `US` and SigV4 with only `Date` stay refused, and no signed header can be hidden from s3s's parsers |
| **Verify in the gateway; s3s receives anonymous requests** | About 400 lines, checked against Amazon's examples and every client in `tests/s3` |

The aws-chunked decoder moved too, because it needs the signing key. It passes data on before the chunk's signature is
checked, as a whole-body hash always did, which removed the 16 MiB limit on signed chunks and the splitter for unsigned ones.

## Access keys

A linearizable read per request would double the catalog's queries. Each gateway instead polls every
500 ms and reads at once for an unknown key, one query at a time. A copy older than a second is not
used, which bounds revocation even after a partition. This costs no availability, because every
operation needs the catalog anyway.

## Audit log

Dropping records when the queue is full loses the evidence; blocking on the disk puts it on every
request's path. A request instead reserves its queue entry first and is refused if there is none, or
if the file is failing. A crash still loses the last batch. Closing that gap needs a synced intent
record before each request, which was not built.

## Planted faults

Eight faults were planted in one build: no right check on a copy source, no checksum comparison, no
check of unsigned headers, no parameter allowlist, no XML escaping, an ignored audit failure, a lost
MD5 lane state, and no close after an empty upload. `tests/s3` caught the first seven. The last was
missed because no test uploaded twice in a row starting with an empty body; the test added for it
fails on that build.
