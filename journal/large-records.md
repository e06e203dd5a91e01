# Large records, and the cost of a link

## Problem

A restored byte crosses four links, a written byte one and a half, and a read byte one. On the benchmark's Zen 3, release 0.6.0 took 3.5 CPU-s per GB read
against MinIO's 2.3. AES-GCM was 18% of a read's profile and 10% of a rebuild's on a Zen 5, and more on the Zen 3: AWS-LC has no VAES code without AVX-512,
so ring runs there, which works only in place. Each 16 KiB record was therefore copied once at each end, besides the kernel's copies.

Unless marked, figures are CPU-seconds per GB on 8 vCPUs of a Zen 5 whose other 24 were busy, with 12 nodes and 4 gateways on loopback and tmpfs.
Equal closed-loop runs differ by 10%. The first run after a pause pays for page faults in the host, which doubles the cost of writes.

## The cipher

| One core, 256 KiB in L2, best of three | Cost | Runs on a Zen 3 |
|---|---|---|
| AES-128-GCM, ring, 256-bit VAES and VPCLMULQDQ | 0.110 | yes |
| AES-256-GCM, ring | 0.114 | yes |
| AES-128-GCM, AWS-LC, AVX-512 | 0.045 | no |
| AEGIS-128L | 0.064 | yes |
| **AEGIS-128X2**, in place or not | **0.032** | yes |
| AEGIS-128X4, AVX-512 | 0.013 | with 16 state vectors in 16 registers; not measured |
| AEGIS-256X2 | 0.057 | yes |

ring's two key sizes cost the same, so its limit is GHASH's carry-less multiplication, and no AES-GCM kernel would gain much. AEGIS has none.
The price is a cipher that is a CFRG draft and not FIPS-approved, and a C library. It protects only data in transit, so a later version of the protocol can replace it.
Stripes keep AES-256-GCM, because they are a stored format.

| Source of the key | Verdict |
|---|---|
| The TLS exporter | rustls 0.23 has none on an unbuffered connection, which the key updates need |
| HKDF of the traffic key | One key would serve two primitives |
| A random key in a TLS record | It would pass through pooled buffers, which other parties may see |
| **The next generation of TLS's key schedule** | No new derivation and no new message. Version 3 then differs from TLS after the first key update |

ALPN selects the format, so it needs no feature level, and a roll-back changes nothing.

## The record

A chunk is one record without an inner content type. The receiver reads it with `readv` into the message buffer and 768 more bytes, which hold the next
frame, so a busy connection takes one system call and no user-space copy per message. The record of an ended stream is skipped. Authenticating it would
take a buffer that no quota covers, for bytes that nobody reads.

| Closed loop, one run each, in this order | Write | Read | Restore, twice |
|---|---|---|---|
| 0.7.0 | (first run) | 1.39 | 6.17, 5.86 |
| Large AES-GCM records, upload connections, pools by CPU, one keepalive tick (efe6aa97) | 5.16 | 1.27 | 6.07, 5.51 |
| AEGIS (a0114a32), with other changes of that quarter of an hour | 4.80 | 1.15 | 5.20, 5.09 |

The four changes of the second row were not measured apart. These runs used AWS-LC, so I expected a larger gain on the Zen 3.

**The Zen 3 showed none.** With all of the above and the CRC below (ca82e12f), three runs on a noisy host took 3.62, 3.52 and 3.33 per GB read, against 3.35 to 3.60
for the earlier code in another series, and 11.9 to 13.0 per GB restored, against 12.4 for 0.6.0. libaegis selects its kernel by
VAES and AVX2 alone, and `-mtune=znver3` does not change its speed here. The untested hypothesis is that 32 vCPUs there are bound by memory traffic, and that the
saved cycles were hidden behind cache misses. Every removed pass was one over cached data. The cold ones remain: the disk buffer, and the pages of two sockets.

A later series alternated e783fbdb and a0114a32 three times on the Zen 3. AEGIS stays for its 4% on writes; the other ranges overlap.

| CPU-s per GB | AES-GCM | AEGIS |
|---|---|---|
| Written | 7.44, 7.10, 7.15 | 6.68, 7.00, 6.84 |
| Read | 3.24, 3.10, 3.06 | 3.06, 3.08, 3.05 |
| Restored | 11.6, 12.2, 11.4 | 11.0, 10.9, 11.9 |

## CRC-64

`crc-fast` has kernels for SSE and for AVX-512, and a Zen 3 gets the former. A fold with 256-bit vectors in front of it takes 0.037 against 0.077 for 64 KiB
blocks in L2, and 0.048 against 0.077 from DRAM, with AVX-512 masked. A read has one such pass, and a restore five.

## Huge pages

Open-loop reads at 2.5 GB/s, with 6 threads per node and 8 per gateway:

| Message and plaintext pools | Gateways | Nodes |
|---|---|---|
| 4 KiB pages | 0.70, 0.74, 0.69, 0.69 | 0.58, 0.56, 0.55, 0.53 |
| Huge pages for all sizes | 0.66, 0.63, 0.73, 0.61 | 0.53, 0.50, 0.59, 0.51 |
| **Only for regions of 320 KiB** | 0.62, 0.61, 0.72, 0.65 | 0.55, 0.56, 0.60, 0.57 |

In the runs with 0.72 and 0.73 the client's own cost was also 15 to 40% higher. On the Zen 3, a similar setting stayed within the noise of 5%.
Only gateways use them. Nodes gained nothing, and `hundreds_of_repairs_survive_paused_helpers` then peaked at 1,022 KiB per repair against 965, with a limit of 1,024.

## Together

Three alternating runs with open-loop reads of 2.5 GB/s, three rebuilds without load, and writes of 0.6 GB/s. The new build also has the other commits up to that time,
and huge pages on nodes too.

| | 0.7.0 | With these changes |
|---|---|---|
| Read | 1.34, 1.41, 1.34 | 1.31, 1.20, 1.25 |
| Restore: range and median of nine | 5.44 to 6.58; 5.94 | 5.00 to 5.81; 5.36 |
| Write, gateways | 3.33, 3.20, 3.29 | 3.10, 3.22, 3.06 |
| Write, nodes, mostly page faults in the host | 2.41, 2.96, 3.56 | 1.87, 3.21, 3.29 |
| Context switches per GB written | 45,000 | 28,000 |
| Read p99 of about 125 reads, ms | 109, 93, 98 | 114, 112, 111 |

## What gained nothing

| Change | Result |
|---|---|
| The handler of an upload reads its socket, as a dialer's consumer does | Nodes 3.22, 3.42 against 3.15, 3.70 per GB written; 28,000 context switches per GB either way |
| A driver yields without waking another worker | Gateways 0.66, 0.62 against 0.61, 0.65 per GB read |
| The read lease for every read | Gateways 0.66, 0.70 against 0.70, 0.74, but 18% more context switches, and a median of 42, 48 ms against 37, 39 |
| One thread per process and class, which bounds what sharded runtimes would save | 1.20, 1.27 against 1.23, 1.13 per GB read, at a lower rate |
| Repair windows of 2.2 and 4.4 MB, not 1 | 4.9 to 6.0 and 5.3 to 6.0 against 5.0 to 6.2 per GB restored |
| Software prefetch 1 or 4 KiB ahead of the CRC's fold, from DRAM | 0.044 to 0.060 against 0.045 to 0.058 |
| `TCP_NOTSENT_LOWAT` of 1 MB | 1.32, 1.29 against 1.23, 1.13 per GB read |

I expected wakeups to be the largest item. `futex`, `epoll_wait` and the scheduler are about 3% of a loaded rebuild, and the wakeups inside `writev` at most as much again.

## One process per operator

This estimates a process that serves all of a machine's disks. It compares two nodes per operator with one that has their threads together, so it also halves the number
of stores and disk queues, which such a process would keep. Three alternating runs, each with three rebuilds of 0.72 GB:

| Nodes per operator | Read, nodes only | Context switches per GB read | Restore |
|---|---|---|---|
| 2, with 3 threads per class each | 0.52, 0.55, 0.54 | 4,100 to 4,300 | 5.35 to 6.89, median 5.63 |
| 1, with 6 | 0.55, 0.53, 0.53 | 4,000 to 4,200 | 4.88 to 5.29, median 5.12 |

Reads gain nothing. Restores gain 9%, of which a part is the fixed cost of starting half as many replacement nodes in so short a rebuild. It was not built.

## What remains

Socket calls are 29% of a rebuild without load: `writev` 18%, and the reads 11%. A message of four blocks is four packets of 64 KiB and one of about 1 KiB,
one acknowledgement, and on a repair link half a credit frame. A third of `writev` allocates, zeroes, fills and frees the kernel's pages. `vmsplice` avoids that:

| 256 KiB messages on loopback with one pass at each end, both ends, two runs | 4 pairs | 16 pairs |
|---|---|---|
| `write` from one buffer | 0.36, 0.33 | 0.31, 0.28 |
| `vmsplice` from a ring of 4 MiB, 4 KiB pages | 0.40, 0.36 | 0.36, 0.32 |
| The same, huge pages | 0.33, 0.31 | 0.25, 0.24 |

That is at most 4% of a read, so it was not built until [the Zen 3 showed more](zero-copy-sends.md). It needs a frame that tells the sender when the peer's process has read a buffer, because on loopback TCP's
acknowledgement does not, and the buffers of a failed connection must be unmapped. It would not reduce the writes to memory, because the ring is as cold as the kernel's pages.
