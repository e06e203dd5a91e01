# A write buffer in front of the catalog's database

**Problem.** The commit took 3.9 of a small PUT's 8.3 ms ([the measurement](where-an-upload-spends-its-time.md)). The leader applied 4.5 commands
per transaction in 0.88 ms, and a follower 46 in 2.3 ms. So a transaction cost about 0.7 ms and a command 0.035. The leader was applying for 68% of the time, so most entries also waited for their predecessor.
The fixed cost is that of opening 36 tables twice, and of copying and checksumming the pages on the paths to about ten tables' rows.

| Option | Consequence |
|---|---|
| Open tables on first use | Leaves the page copies and the commit |
| Reply before the transaction commits | Shortens one wait, but the next entry still waits for the commit |
| Apply while the entry is being replicated | Needs an undo after a change of leader |
| **Apply to a persistent map in memory, and store it in the background** | Chosen. Transactions between checkpoints were never durable, so a crash loses nothing more |

A view is now a read transaction and an immutable map of the later changes. A flush starts at 512 KiB of changes, and runs beside later batches. From 8 MiB
on, a batch flushes by itself, which bounds the memory when the disk is slow or the caller is a restore. Rows that every command changes, such as the header, are stored once per flush.

A checkpoint had to run between two batches. It is now a durable flush, so entries are applied while it syncs.

## Result

One traced run each of 15,000 PUTs of 0.3 MB on 32 Zen 3 vCPUs. The second also has [the other changes](where-an-upload-spends-its-time.md), so the buffer was not timed by itself.

| Typical, ms | Before | After |
|---|---|---|
| The leader's batch, with its two thread handoffs | 0.88 | 0.45 |
| One log entry | 2.28 | 1.67 |
| A command on the leader | 3.14 | 2.41 |

**The wrong guess** was that it would also save CPU time. The catalog takes 1.18 ms per PUT instead of 1.24: faster entries are smaller, and each costs four appends.

A test that flipped the keys of new objects in the state file found none there before the next checkpoint. It now waits for two flushes, and then flips and reads once.
