# The mask keystream

A restored byte costs 12 keystream passes: six masks, each applied twice. At 8 GB/s that is 1.5 of the
5.5 CPU-s per GB that the whole repair may cost, so the keystream's speed matters more than the codec's.

One core, a 64 KiB block in cache, AES-128, on a lightly loaded machine. Single runs.

| Option | GB/s | CPU-s per restored GB |
|---|---|---|
| aws-lc-rs CTR (AES-NI only; its VAES code is for GCM) | 7.5 to 8.1 | 1.5 |
| `ctr` over `aes` 0.9, default codegen units | 5.3 | 2.3 |
| the same with `codegen-units = 1` | 9.6 | 1.25 |
| `encrypt_blocks_b2b` on a shared counter array, XOR outside | 12.8 | 0.94 |
| counters kept between iterations and incremented as bytes, inside the backend callback | 9.6 | 1.25 |
| **counters rebuilt in each iteration, inside the backend callback, `codegen-units = 1`** | 18 to 19 | 0.65 |
| bare ECB, the bound for this library | 33 to 37 | |

Wrong guess: I took the `aes` crate's 9 GB/s for ECB to mean that VAES was not detected. `perf` showed
the VAES-512 backend running, with its `load` helper out of line and passing 1 KiB through the stack. With
one codegen unit it inlines and is four times faster. The workspace sets that for the repair crate.

That kernel remains as the portable one. AEGIS-128X was not tried at first: it is a much younger primitive, and release 0.2
must derive the same masks.

## Kernels of our own

At first we declined to write a cipher for 0.3 CPU-s per GB. Once the rebuild under load was bound by CPU time, that
was 5% of it. The kernels keep the counters and round keys in registers, and are selected at run time. A test compares
each with the `ctr` crate, at offsets that cross the counter's carries.

One core of a busy Zen 5, 16 KiB in cache, the best of 301 samples. The medians are up to a third lower when the
sibling thread is busy. The 256-bit kernel is for Zen 3, but was measured only here.

    cargo test --release -p coravel-chain measure_kernels -- --ignored --nocapture

| Kernel | GB/s | CPU-s per restored GB, calculated |
|---|---|---|
| Portable, on the `aes` crate's VAES-512 backend | 14 to 15 | 0.80 to 0.85 |
| **VAES, 256 bits** | 21 | 0.58 |
| **VAES, 512 bits** | 43 | 0.28 |
| 256 bits, first two rounds cached | 23.5 | 0.51 |
| 512 bits, first two rounds cached | 48 | 0.25 |

In profiles of whole rebuilds on the busy machine, the 512-bit kernel takes 0.38 to 0.44.

Rejected:

- **Caching the first two rounds** (commit 9642a79). It removes two of ten AES instructions, but gained only 12%:
  0.03 CPU-s per GB, or 0.6% of a repair. A key with its 4 KiB table takes 420 ns to set up, which for projections of
  78 KB is 0.07 per GB. It also adds an argument about AES to the code that an auditor must read.
- **Unmasking while copying into the target's record.** In a microbenchmark the copy and three masks ran at 8.0 to
  8.9 GB/s instead of 6.7 to 6.9. That is 0.03 CPU-s per GB, for a second form of each kernel.

## AEGIS from feature level 9

Zen 3 has only 256-bit VAES, and two threads share a core's AES units. AEGIS-128X2, which the links already use, needs four rounds per 16 bytes instead of ten. It cannot seek, so each
block has its own keystream. The library's kernel does not prefetch. Idle rebuilds of 2.25 GB on 32 Zen 3 vCPUs, alternating, six each:

| CPU-s per restored GB | Repair threads' user time | All processes |
|---|---|---|
| AES-128-CTR | 2.69 to 2.94 | 6.71 to 7.35 |
| **AEGIS-128X2** | 2.44 to 2.64 | 6.46 to 7.03 |
| AEGIS, and non-temporal stores into the target's record (not kept) | 2.38 to 2.51 | 6.42 to 6.64 |

The gain is 0.3, and the totals overlap. Before helpers read from the page cache there was none, probably because AES had hidden the misses on the disk threads' buffers.

## Offsets

The keystream has no position of its own: every call names the offset in the target's projection. A stateful stream
would start a range of stripes at counter 0. A target that repeats its nonce could then XOR two ranges, and the masks
would cancel.

## Key size

AES-128 and not 256: the masks hide projections of data that is already sealed with AES-256, and the TLS
links around them have the same strength.
