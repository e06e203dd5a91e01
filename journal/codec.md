# Mojette kernels

**Problem.** Encode, decode and the helper's term must be fast on AVX-512, AVX2 and 128-bit vectors
from one source, with little `unsafe`. The goal is twice ISA-L's non-systematic code.

All figures are GB/s on one core of a 32-core Zen 5 VM, for one 1,025-column stripe in L2, from
`cargo bench -p coravel-segment --bench stripe`. Encode and decode count grid bytes, and the term
counts block bytes. Decode is the median of 15 subsets and the term of 120 filters. Other builds ran
on the machine throughout, and the same binary varied by 10% or more between runs, so smaller
differences below mean nothing.

## Design

- **Column-major grid.** The encoder reads one sequential stream and the decoder writes one.
- **Safe kernels.** A kernel is generic over a vector trait, and is inlined into one
  `#[target_feature]` function per instruction set. Only `vector.rs` has `unsafe`.
- **Encoder.** One pass over a window of ten columns, with 17 distinct loads per column. Delay lines
  would take 25 symbols of registers, which only AVX-512 has, so they were not built.
- **Decoder.** Geometric back-substitution instead of Vandermonde elimination: each row comes from
  one projection, at three XORs per symbol. There are 15 kernels with constant schedules. With
  AVX-512 the last three results of each row stay in registers, with AVX2 the last one.
- **Term.** Three direct form II stages with constant delays, unrolled by 8. Reflecting the slots
  preserves all delays, so 60 kernels serve the 720 plans.

## Changes

Each row is one run, at a load average of 3 to 6.

| Change | Term: AVX-512 / AVX2 / portable | Encode: AVX2 / portable | Decode: portable |
|---|---|---|---|
| Whole symbols everywhere, portable type `[u64; 8]` (7f9e9fd) | 66.5 / 35.3 / 2.3 | 28.5 / 9.2 | 26.9 |
| Term and encoder one register lane at a time, tiles of 64 symbols, `[u64; 2]` | 64.4 / 30.7 / 5.7 | 31.6 / 15.8 | 21.8 |
| Tiles of 16, `[u8; 16]` | 43.6 / 14.3 / 2.3 | - / 9.3 | 11.2 |
| Tiles of 256, `[u32; 4]` | 74.5 / 41.9 / 3.7 | - / 17.9 | 27.5 |
| Tiles of 256, `wide::u64x2` (kept) | 68.6 / 34.4 / 16.1 | 27.6 / 14.3 | 20.1 |

Wrong guesses:

- That the compiler would vectorize a portable term written with arrays. No array type reached
  6 GB/s; an explicit vector type gave 16.
- That register spills limited the AVX2 term. The lane-wise loop that was disassembled has none,
  and the median did not change.
- That `opt-level = 3` suffices for the dev profile. It gave 3.0 for encode and 12.7 for decode.
  With debug assertions, overflow checks and incremental compilation also off for the two packages,
  they are 47.6 and 58.9. The three settings were not measured separately.

## Result

Three consecutive runs, not pinned to a core, while the load average rose from 17 to 19:

| | AVX-512 | AVX2 | Portable (SSE2) |
|---|---|---|---|
| Encode | 33.8, 49.7, 49.4 | 21.0, 33.9, 33.6 | 8.4, 17.1, 16.6 |
| Decode | 59.6, 68.5, 66.2 | 33.7, 57.3, 55.8 | 11.6, 24.2, 23.5 |
| Term | 45.7, 74.1, 72.2 | 18.9, 37.1, 35.9 | 7.6, 16.2, 15.9 |

The portable path has not been compiled or run on Arm. On x86-64 with the x86 `cfg` gates turned off, it
compiles without warnings and passes the codec tests.

## Against ISA-L

ISA-L 2.32 from conda-forge ran `ec_encode_data` on four aligned 65,600-byte shards, with a 6x4
Cauchy matrix and with the inverse of four of its rows. The driver used the benchmark's sampling and
checked the decoded bytes. The two programs alternated on one pinned core, at a load average of 36.

| Run | ISA-L encode | Mojette encode | Ratio | ISA-L decode | Mojette decode | Ratio | memcpy |
|---|---|---|---|---|---|---|---|
| 1 | 22.3 | 44.7 | 2.0 | 33.6 | 58.2 | 1.7 | 79.2 |
| 2 | 21.8 | 36.6 | 1.7 | 30.9 | 52.0 | 1.7 | 75.3 |
| 3 | 22.0 | 41.6 | 1.9 | 31.3 | 57.7 | 1.8 | 73.1 |
| 4 | 22.1 | 36.8 | 1.7 | 31.3 | 55.7 | 1.8 | 77.2 |
| 5 | 22.2 | 43.8 | 2.0 | 33.6 | 59.7 | 1.8 | 87.8 |

Twice ISA-L is therefore reached in some runs for encode, and missed for decode. ISA-L also varies:
four unpinned runs gave 22.4 to 31.7 for encode and 33.1 to 55.2 for decode. The comparison should be
repeated on an idle machine.

Decode moves as many bytes as memcpy and runs at about three quarters of its rate. More work there
would gain little: decode + open runs at 9.3 GB/s, of which the kernel takes about a seventh of the
time, and seal + encode + hash at 2.9 GB/s, of which it takes about 6%.
