# Damage in the log and the archive, and the backup's age

## Problem

Release 0.1.0 took any bad record in the last log file for an interrupted append. One flipped bit in an
archive gave a restore that exited with 0 and had 63 of about 300 commits. A replica cut its own log in
the same way. A missing last file, or one truncated at a record boundary, left no trace at all.

The archiver set its own lag metric after each write. With its file system frozen for 90 s, the lag and
the error count stayed 0.

## Telling an interrupted append from damage

The bytes cannot tell: a power failure can leave any subset of the last write's sectors. Something else
must record what was durable. None of these options was benchmarked; the costs are counts of operations.

| Option | Finds | Cost on the commit path | Verdict |
|---|---|---|---|
| Look for a valid record after the bad one | Damage before the last record. It refuses a real torn write with a hole | None | Only for version 1 logs, which have nothing better |
| Each batch names the previous batch's end | The same, without false alarms. Not the last batch, a truncation or a missing file | None | Rejected |
| The durable end in the file's header | Also the last record and truncation. A missing last file needs a seal in its predecessor | A second dirty page in each `fdatasync` | Rejected |
| A marker file, synced after each append | Everything | A second `fdatasync` | The archive |
| A marker file, written after each append and synced at each checkpoint | Everything, except in the last 2 s before a power failure | One 20-byte `pwrite` | The replica. The restart rule covers the exception as an old disk |

The marker's name sorts before the log files, so a copy of a live archive in name order has a marker that
is not ahead of its log. In a version 1 log, a damaged size field looks like a truncated record; the scan
therefore also tries the size that the file implies. A test flips every bit of both formats.

## Restore

All named generations are one pool of snapshots and logs. The restore imports the intact snapshot that the
logs extend furthest, and compares the end with the highest index that any name or marker proves.

- A generation's log used to end before the next snapshot began, so an earlier generation could not replace a
  damaged snapshot. It now continues during the export, which also keeps the backup current meanwhile.
- A generation gets its name by a rename. Otherwise a missing snapshot looks like an interrupted export.
- A damaged marker is an error even beside an intact archive of another host. That host may have stopped
  archiving a week earlier, and nothing would show it.

## Which catalog a generation belongs to

Generations were grouped by the Raft group in their names, and a restore kept the latest group. Three losses exited
with 0. Every new catalog has group 0, so a new cluster appended to a removed one's archive. A renamed generation got
group 0 and was dropped. And after a restore from a stale archive, the incomplete incarnation was the latest.

| Option | Verdict |
|---|---|
| An identity file in each archive | Rejected: old archives and copied generations lack it |
| Start a generation at every start, and remove the resumption | Rejected: a crash loop would replace every retained snapshot |
| Read the incarnation from the snapshot's first frame | Chosen. Every release wrote it, and it has a checksum |
| Compare incarnations by their starting indexes alone | It takes a sibling for an ancestor. Used only for restores by earlier releases |
| A restore records its ancestors and their last included commits | Chosen. It is written offline, so it needs no feature level |

No archive can show that it is stale. Only the nodes know, so they report the last index that they have seen in each
incarnation. Counting only commits of segments would give fewer alarms, but miss a lost deletion or access-key
revocation. The price is that a lost lease renewal also needs `accept-loss`.

A restore also makes completed uploads unfinished, and their abort deleted the only copy. Changing the abort needs a
feature level, so the restore also takes them out of the expiry queue, which every release honours.

## Age

A task that never touches the archive's file system measures the time since the archive last held every
applied entry. The time advances only while the replica has a leader, because a partitioned replica's
archive has no lag and is still stale. Replicas poll each other, so the age survives an election and keeps
growing when the only archiving host dies. A write that stalls for 60 s ends the export, whose read
transaction would otherwise keep the state file from reusing pages.

The test replaces the marker with a FIFO, whose `open` blocks. Its first version then stopped the replica,
and hung: the test fixture drops the Tokio runtime, which waits for blocking threads. The binary does not.

## The resulting rules, as of 0.9.0

### Generations

A new generation starts every `snapshot_interval`, at the finalization of feature level 7, and after a gap in the replica's log, a failed fsync, or the loss
or damage of one of its own files. The previous generation's log continues, if it is intact, until the new snapshot is complete, so it can
replace that snapshot. Other voters confirm each snapshot's state hash. The replica checks that the current
generation's files exist at every `log_interval`, and reads them again from the device at a mean of 4 MiB/s, at most once in ten intervals.

A replica continues only a generation of its own incarnation that ends with an entry of its own log, and whose chain leads to its own state. If it finds at its start
that the catalog has lost archived commits, it puts a file `diverged` into its generations. Those, and
generations of other incarnations, from before a restore or of another cluster, stay until you delete them.

### Damage

| Damage | Result |
|---|---|
| A snapshot | An earlier generation or another host's archive is used, with a warning. |
| A log file is changed, truncated, unreadable or missing | Another generation or host supplies the damaged entries, with a warning. The intact entries after a file's damage are used too; before feature level 7, only those after its last damage. Otherwise an error names the lost range. |
| A log file has a block of another log, or of the same file before its disk's rollback | The same. A block that links correctly loses to an intact log or snapshot, unless it has a higher lease epoch. So does the damaged log of a real rollback that lacks its new epoch; `status` then names the missing commits. |
| The same, in a generation from before feature level 7 | It counts as damage if its salt differs, if its entries have other indexes or a leader that was no member, or if an intact log agrees with the file after the block. Otherwise the file equals the damaged log of a real rollback. The restore then fails and names it, and `--accept-loss` may prefer it: name only the intact archives. |
| A log file other than the first starts at or after the end marker, as in a copy that was updated without deletions after a rollback, or that has an old `0.end` | Its entries count as damaged, because they may be of another history. Copy the archive again, into an empty directory. If it is lost and was never rolled back, delete the copy's `0.end` and pass `--accept-loss` to replay them. |
| The end marker or the log directory of a host's latest generation | An error, because the range is unknown. Name only the other hosts' archives. |

After such an error, `--accept-loss` restores the commits before the damage. Two losses cannot be
detected: a latest generation that was removed whole, and the truncated end of a log from release 0.1.0.

## openraft's storage suite

Of its 46 single-store tests, 43 passed at once. Three read from index 0 in a log that starts at 1 with nothing
purged, and got no entries; no replica has such a log, but the store now returns them. `transfer_snapshot`
is not run, because it installs a snapshot without an export.
