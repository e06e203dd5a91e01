# MD5 lanes for two or three uploads

**Problem.** MD5 is the largest pass of an upload: 15% of the samples of all processes at 3.75 uploads of 60 MB a second on one gateway.
The pool used vector lanes from four streams, and a gateway at the design load rarely has that many.

One Zen 5 core, 128 KiB per stream, best of 30, GB/s per stream:

| Streams passed to `md5-many` | 1 | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| AVX-512 | 0.81 | 0.40 | 0.23 | 0.23 | 0.32 | 0.36 |
| AVX2 | 0.81 | 0.41 | 0.23 | 0.23 | 0.32 | 0.31 |

Two streams therefore lose in lanes on a Zen 5, whose vector additions take two cycles. A Zen 3 takes one, so no fixed threshold suits both.

| Option | Result |
|---|---|
| Lanes from two streams on every CPU | 0.64 GB/s per core on a Zen 5, against 0.81 |
| Interleave two scalar streams | Not built: `md5-many` does not offer it for partial input, so the project would maintain its own MD5 |
| **Measure both speeds at the start, and pad to 8 or 16 lanes** | Chosen |

Gateway CPU-s per GB, 60 MB uploads with Poisson arrivals, tmpfs, alternating runs:

| | Before | After |
|---|---|---|
| 32 Zen 3 vCPUs, 4 gateways, 15 uploads a second | 4.29, 3.97, 4.22 | 4.09, 4.08, 4.10 |
| The same, 25 a second | 4.40, 4.22, 4.14 | 4.08, 4.03, 4.09 |
| 8 Zen 5 vCPUs, 1 gateway, 10 a second | 2.78, 2.98 | 2.94, 2.92 |

**The wrong guess** was a gain of 13%. It is 3% at 25 uploads a second, and within the noise at the design load, where an upload takes
150 ms and a gateway has 0.6 of them in flight. The rate of a loaded rebuild did not change.
