# Bug 1150: a gateway of 0.9.0 exceeded `memory_bytes`, and refused transfers with little of it

**Found by** `datapath/slow_operator_backlog_exceeds_memory_limit` of [bug 84](bug-084-backlog-memory.md): 75 uploads with `memory_bytes` of 192 MiB, against a bound of 267 MiB.

| Cause | Fix | Test |
|---|---|---|
| [Spliced chunks](../zero-copy-sends.md#when-a-spliced-buffer-is-free) took up to 160 MiB that nothing charged | A gateway sets aside a 32nd of `memory_bytes` for them, at most 160 MiB, out of the part for borrowing | `chunks_beyond_the_splice_budget_are_copied` |
| A stripe of 256 KiB had a region of 324 KiB, and since 0.8.0 huge pages made all of it resident | A size class of 260 KiB | `region_of_a_stripe_or_a_data_message_is_nearly_full` |
| The first fast transfers grew their windows to the key's whole share, so the next got `SlowDown`. 0.8.0 did that too | Windows grow only to half of the pool, and one large transfer per direction runs for each 16 MiB, up to 32 | `fast_transfer_leaves_room_for_new_ones_of_its_tenant`, `test_fast_transfers_wait_for_little_memory_instead_of_being_refused` |

One or two runs each on a busy machine. The fixed build is a debug build.

| | 0.8.0 | 0.9.0 | Fixed |
|---|---|---|---|
| The script's growth, MiB | 331 | 509; without the slow link 445 | 275, 284; without it 265, 273 |
| 64 MiB, 32 clients that read 20 MB objects for 1 s: refused; served | 1,368; 124 | 708; 54 | 0; 61 |
| 64 MiB, 32 uploads from 16 clients: refused; peak growth in MiB | 9; 251 | 12; 321 | 0; 112 |

**What remains.** The growth still exceeds 267 MiB by up to 6%. It includes the binary's own pages, and 68 MiB of heap for 75 connections. A write's encoded batches are charged only for its slowest node,
so a write whose nodes all lag holds up to three batches of 1.5 MiB. Adding one batch to every write's minimum would halve the number of slow uploads that fit, although those hold none.
Each pool also keeps its own peak for 20 to 40 s.
