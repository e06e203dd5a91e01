# A hash chain for archived log entries

**Problem.** A record's checksum shows that it is intact, not that it belongs to the history being restored. Three fixes narrowed that: known leaders,
comparison with an intact log, and salts ([bug 640](bugs/bug-640-foreign-first-archive-block.md), [bug 870](bugs/bug-870-overlapping-archive-logs.md)).
A block of the same file from before its disk's rollback passed all three, and with `--accept-loss` it outranked intact archives.

## Where the chain lives

| Option | Outcome |
|---|---|
| In a replicated row, over decoded commands | A release that adds a field encodes a command differently, so replicas would disagree. A disagreement in a row quarantines a replica |
| In each log entry, set by the leader | The leader does not know an entry's predecessor until openraft has appended it |
| Only in the archiver | Two hosts' generations start at different snapshots, so their chains would not link |
| **In the Raft metadata, over the logged bytes** | Chosen. Every batch already writes that row, every snapshot has it, and it is outside the state hash |

Every replica must start the chain at the same entry, whatever its batches are. Below level 7 a transaction therefore ends after an entry that can raise the level.
The first value comes from the state hash, so two histories that finalize at the same index still differ.

**Cost,** on one core of a loaded AMD EPYC VM, one run: 0.33 µs for an entry with 100 bytes of commands, 1.2 µs with 700, 5.3 µs with 4 KiB and 16 µs with 64 KiB.
A replica pays it once, and once more if it archives. The leader spends about 200 µs of CPU on a put. Commit latency was not measured again.
A record grows by 34 bytes. A restore holds 8 more bytes of memory for each record, and reads the snapshot and the logs once more.

## Choosing among forks

The chain alone closes nothing: a block from before a rollback links correctly, and may start a branch with a later time.

- *The highest (epoch, index)* picks the right side, but as the only rule it would discard a real rollback's other side without an error. It would also
  prefer a long foreign block to a short true history within one epoch.
- **Chosen:** a side is a history of its own if a snapshot or the end of an intact log lies on it, and omitting it needs `--accept-loss`. A side that only damaged logs show
  is dropped if another ranks higher by (epoch, intact end, index). Its records above the restored end still count as lost.

Within one epoch this can be wrong: the true history is shorter, exists only in a damaged log, and a stale intact archive has the lost one. The restore then warns about the file,
and the nodes' heads reveal any settled commit that it lacks.

## Wrong guesses

- *The `diverged` markers are obsolete.* A generation that starts right after a rollback can precede the new leader's branch, and is then a prefix of the lost history.
  `archive_of_a_host_that_missed_the_rollback_counts_as_diverged` failed intermittently until the reader used the markers again.
- *Salts are obsolete.* Without them, a block of another generation with higher indexes is an unlinked record above the end, and fails a restore that lacks nothing.
- *An equal last entry lets the archiver resume.* It would then extend another history with a valid chain. It now compares the chain with the replica's state first.

## What remains

Generations from before level 7 have no chain, and `backup/unchained/` reads them. There, a foreign block equals the damaged log of a real rollback byte for byte if it has the file's salt
(or the file has none, before level 6), has the same replica IDs, and no intact log confirms a later entry. The restore fails and names the file, and `--accept-loss` may prefer it
(`foreign_block_without_a_chain_is_reported_as_another_history`). Rotation replaces those generations after `snapshot_count` new ones.

The record format only appends a value, so the old reader can also replay a chained log. That lets the last old generation replace a damaged first new snapshot.

## Independent check

A second model disabled, in two builds, the link check, the epoch ranking, the `diverged` markers, the comparison before resuming, the generation at finalization, and the distrust
of damaged logs. Five of the six `archive_chain` tests and both changed `foreign_block_*` tests failed; nothing was disabled for `archives_that_each_have_every_second_record_*`.
With both sides of a fork damaged in one epoch, a restore failed and named both files. The limit of unchained generations can lose commits, so the README names it.
