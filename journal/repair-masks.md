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

Not tried: VAES intrinsics of our own would approach the ECB figure and save about 0.3 CPU-s per GB, but
that is writing a cipher. AEGIS-128X would be faster still, and is a much younger primitive. A test
compares the output with the `ctr` crate, so the keystream is standard CTR on every backend.

AES-128 and not 256: the masks hide projections of data that is already sealed with AES-256, and the TLS
links around them have the same strength.
