# Sends without a copy, and one thread per read

## Problem

A read cost 3.1 CPU-s per GB on 32 Zen 3 vCPUs and 1.3 on a Zen 5, and [cheaper ciphers](large-records.md) changed little. That memory traffic was the limit was a guess.
All figures are CPU-seconds per GB on the Zen 3, from three runs.

## What a pass costs

| 64 or 256 KiB at a time | 1 thread | 32 threads |
|---|---|---|
| Copy within the cache, at any alignment | 0.02 | 0.03 |
| AEGIS-128X2, in place or not | 0.04 | 0.05 |
| Decoding with AVX2 | 0.03 | 0.06 |
| ring's AES-256-GCM | 0.14 | 0.22 |
| Copy from DRAM, by `rep movsb` or AVX2 | 0.05 | 0.28 |
| Copy to DRAM, or clearing it | 0.08 | 0.50 |
| The same with non-temporal stores | 0.05 | 0.35 |

So the guess holds: one cold write costs as much as all of a read's computation. `write` makes one, because the kernel clears a new page before it copies.

## A model of the read

Blocking threads on loopback, without a protocol: 16 readers, each with four senders and a client. Equal runs differ by 5%.

| Variant, by itself | Sender: load, seal, send | Gateway | Verdict |
|---|---|---|---|
| `write`, 260 KiB messages, requests of 4 MiB | 0.72 to 0.75 | 0.93 to 0.99 | |
| `vmsplice` | 0.52 to 0.55 | 0.97 to 1.04 | |
| The same with `prefetchw` | 0.53 to 0.56 | 0.96 to 1.00 | No gain |
| **The same with non-temporal stores** | 0.45 to 0.47 | 0.97 to 0.99 | **Built** |
| Sealing in place, with `write` | 0.70 to 0.72 | 0.95 to 0.97 | No gain |
| One record per block, so that a stripe's inputs fit in L2 | 0.66 to 0.71 | 0.91 to 0.96 | Within the noise: L3 is fast enough |
| Messages of one block | 0.75 to 0.80 | 0.96 to 0.99 | Worse |
| Messages of 1 MiB | 0.83 to 0.85 | 0.97 to 1.04 | Worse |
| Requests of 0.5 MiB, so that socket buffers stay in L3 | 0.85 to 0.87 | 1.14 to 1.19 | Worse: wakeups |
| HTTP writes of 512 KiB | 0.72 to 0.75 | 0.92 to 0.93 | The product has them |
| Aligned records, no fifth packet, `SO_RCVLOWAT` of a record, 4 MiB unsent | 0.69 to 0.74 | 0.91 to 0.97 | No gain |

## The product

Open-loop reads of 5.4 GB/s beside uploads of 0.9 GB/s for 4 s, on tmpfs, with switches in one build. The host was busy: the vCPUs waited 90 to 400 s per minute for it,
and the median latency of equal runs ranged from 65 to 260 ms. So the table also divides by the cost of the nodes' upload threads in the same run, which few of these changes affect.

| Change | Measured on | Before | After | Divided: before; after |
|---|---|---|---|---|
| Splicing | Nodes | 1.02, 1.08, 0.90 | 0.83, 0.89, 0.80 | 0.64 to 0.72; 0.52 to 0.59 |
| | A restored GB, all processes | 8.2, 8.2, 7.3 | 7.6, 7.7, 7.8 | The ranges overlap |
| Its buffers on huge pages | Nodes | 0.87, 0.88, 0.86 | 0.83, 0.83, 0.83 | Upload threads gain too |
| Its non-temporal stores | Nodes | 0.84, 0.90, 0.85 | 0.83, 0.83, 0.83 | 0.58 to 0.60; 0.54 to 0.55 |
| A lease for every read, not only from 24 transfers | Gateways | 1.38, 1.36, 1.33 | 1.30, 1.24, 1.16 | 0.89 to 0.97; 0.83 to 0.87 |
| Muting a leased socket | Gateways | 1.51, 1.03, 1.26 | 1.30, 1.24, 1.16 | 0.87 to 0.92; 0.83 to 0.87 |
| The reading task writes its requests itself | p99, ms | 247, 269, 162 | 130, 265, 106 | The ranges overlap |
| Handing over tokio's I/O driver | p99, ms | 270, 225, 134 | 171, 151, 113 | By the median: 1.74 to 2.14; 1.51 to 1.70 |
| 1 MiB of HTTP buffer and 2 MiB unsent. Not kept: each slow client would hold them | Gateways | 1.30, 1.24, 1.16 | 1.24, 1.12, 1.18 | 0.83 to 0.87; 0.79 to 0.82 |
| No wider lookahead from near nodes. Not kept | Gateways | 1.25, 1.20, 1.15 | 1.18, 1.21, 1.18 | Equal |

The measured handoff ran before a poll if the previous one had been long. The product's runs once a poll has written 512 KiB, which needs no prediction and spares small responses.
Only sockets of the read class are muted: in the others, the keepalive task must notice a `Ping` while the driver starves.
0.3 MB GETs take none of these paths. On the busy Zen 5 they cost the gateway 2.66, 3.07 and 2.74 before, and 2.56, 2.74 and 2.70 after.

The lease was rejected [earlier](reads.md) from runs on a Zen 5, where it saves nothing and makes a lone read 8 to 14 ms slower. Without it, a connection's driver
empties the socket into buffers that are cold when they are decoded. Splicing gains nothing on the Zen 5 either, at least with 4 KiB pages.

## When a spliced buffer is free

| Signal | Verdict |
|---|---|
| TCP's acknowledgement | Within a host, the peer's receive queue still references the pages |
| `MSG_ZEROCOPY`'s completion | The kernel copies on loopback |
| Credit frames | A read's window covers its range, so it sends none |
| **A `Receipt` frame that counts chunks** | One per read stream. It needs version 4 of the protocol, which ALPN selects |

An HTTP client sends no receipt, and its bytes are plaintext, so responses are still copied. That is 0.4 of the gateway's cost, and the largest remaining item.
