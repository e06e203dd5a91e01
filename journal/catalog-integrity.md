# Corruption of one catalog replica

## The problem

One flipped bit in one replica could lose an object. redb verifies its checksums only in a scan of
the whole file, which ran at opening and only up to 1 GiB. A flipped key on a running leader gave 404
through every gateway. A snapshot copied a flipped row with a new checksum, so two replicas agreed on
the verdict `Dead`. And after a rolling restart every node asked the same replica, because a client
that failed over never went back.

## Page checksums

| Option | Why not |
|---|---|
| Scan at opening, at any size | Minutes per restart, and blind while the replica runs |
| A checksum in each row | Misses branch pages, so a key can still be absent |
| A trailer after each page | Every page straddles two disk blocks, and a lost write keeps a valid old trailer |
| **A checksum block before each 1,024 pages** | Chosen |

The blocks stay in memory, 0.1% of the file, so a read costs one CRC-32C and no second system call.
They are written at each sync, which adds at most one block for each 4 MiB extent that changed.

Page and checksum are not written atomically. That is safe because redb copies on write and commits
in two phases: a mismatch after a crash is in a page that no root reaches. A test loses random
sectors at every sync to check it.

redb's header is the exception, as it is overwritten in place. A lost header write would select an
old root whose pages have been reused and have valid checksums. Hence two copies with a sequence number.

Not covered: a page and its checksum block both revert to the same older sync, across a restart. The
scrub finds the rows that this changes.

## The state hash

Page checksums cannot see faulty memory or a nondeterministic apply. The hash is the sum of XXH3-128
over all rows, so a write updates it from the old and the new value, which redb has at hand.

| Question | Options | Choice |
|---|---|---|
| At which point to compare | A log command that marks one; or a hash after every command | Every command, with the last 65,536 in memory. An export starts at an arbitrary index, which a marker would not cover, and an idle catalog writes nothing. It moved the header and group summary rows from the end of a batch to the end of each command |
| How many must agree | A majority; or two, and more than for any other hash | At first two, which [lost data](#only-a-majority-decides). With two replicas dead and one behind, a majority could never confirm the snapshot that the third needs. If the leader has the only reachable copy, it sends that unconfirmed; never a backup |
| How to recompute it | One read transaction; or steps between batches | Steps of 512 rows. A rate-limited transaction would keep redb from reusing pages for the whole scan. A write behind the cursor adjusts the partial sum |
| How to refill | In the same process; or at the next start | At the next start, which also discards memory that may be the cause |

A row that does not decode, or a missing referenced row, stops the replica but sets no marker: a bug
would cause that on all five, and five markers would make the outage permanent.

The hash covers the encoded bytes of rows. A release that changes them must do so under a new feature
level, or the first upgraded replica is outvoted.

Wrong guess: with the cache off, a flipped key in a small table still gave the right answer, because
an open redb table holds its root page.

## Only a majority decides

"Two, and more than any other" assumed one wrong replica. Release 0.1.0 could copy a wrong row, so two can be
equally wrong. Started with one right replica, they outvoted it; its marker was permanent, and each later
replica met the same two. The catalog stayed down in 11 of 12 runs, and in one all three right states were replaced.

| Rule | Without it |
|---|---|
| A verdict needs a majority of all voters | Two wrong replicas outvote a right one |
| Votes count by Raft ID | A learner votes with a copy of the leader's state. The ID comes from a probe on the same stream, so the previous release needs no new message |
| A snapshot needs a majority too | Two wrong replicas and a copy are a majority. This costs the case that motivated "two": two dead and one beyond the retained log now waits for a fourth replica or `confirm-disk` |
| Only active voters outvote | Two replicas exit while one of the other three has not passed the restart rule, and three cannot form an epoch |
| A marker is verified again when there is no quorum | The same deadlock, if one of the three restarts before the refills |

Considered: refilling two outvoted replicas one at a time. It would close the remaining window, in which both are
learners and a third restarts, but needs an order among replicas that cannot trust their state. That window loses
nothing, and `confirm-disk` ends it.

## Later formats

An unknown format marker counted as corruption, so a rollback would have replaced the files of a later release.
The markers are now checked before anything is opened. `CVRLOG03` is one bit from `CVRLOG02`, and no checksum
covers it, so a few flipped bits now stop a replica instead of refilling it. That is the error that loses nothing.

## Scrubbing the device

The scrub read rows through redb's cache, which holds the whole of a small state. Bits flipped on three disks,
20 s apart, passed every scrub, and the next restart found no quorum.

| Option | Why not |
|---|---|
| A second redb handle without a cache | It needs the durable commit pinned for the whole scan, and reads 4 KiB at random |
| Verify every page of the file | After a crash, free pages have wrong checksums, and redb does not say which pages are free |
| **Verify the pages that this process has read or written** | Chosen. One bit per page; the scrub of the rows has just read or cached every page in use |

It reads 4 MiB at a time with `O_DIRECT`, without a lock, and repeats a mismatch while writes are excluded. The log
is small and is read after `POSIX_FADV_DONTNEED`. The cost on a spinning disk was not measured.

## A failed fsync

Linux marks the pages clean after it reports the failure, so a restarted process reads data that the
disk lacks and syncs it successfully. The replica exits with a status that systemd does not restart,
and writes a marker both to its data directory and to `/run`, which lives exactly as long as the page
cache. It does not refill itself, because the disk needs a person.

## Cost

`metadata_scale` with 100,000 objects on tmpfs, release builds, both versions at the same time, three
runs. The machine was busy, at a load average near 78 on 32 cores, so the ranges are wide.

| | Before | After |
|---|---|---|
| Lookup from the cache, p50 | 10 to 14 µs | 9 to 14 µs |
| Commits/s in batches of 1 | 3,455 to 4,111 | 2,799 to 3,926 |
| In batches of 16 | 5,530 to 6,189 | 4,284 to 5,239 |
| In batches of 256 | 6,704 to 7,255 | 5,603 to 7,749 |
| Small objects in batches of 256 | 10,081 to 16,125 | 8,703 to 16,198 |
| Export | 185 to 195 ms | 208 to 224 ms |
| File size | 84.02 MB | 84.12 MB |

A profile of the whole run gives each part by itself: 0.5% of the samples are in the row hash, and 0.4% in
the page checksums. Not separated from redb's other work: two more inserts for each command, the header and the
time. If they matter later, those two rows can be hashed in memory and stored once for each batch.
Lookups that miss the cache were not measured.

## The resulting rules, as of 0.9.0

### Checks and verdicts

| Check | When | Finds |
|---|---|---|
| Page checksum | At every read from the state file | Flipped bits, and a lost or misdirected write of a page or of its checksum, before they affect an answer |
| Rows that a command needs | At every command | A row that is absent or does not decode |
| Comparison of the state hash with the other voters | Every second, and before a snapshot, a backup or an archive generation | A replica that applied a command differently |
| Recomputation of the hash from the rows | In every export and import; and in a scrub at start, of 128,000 rows a second, or faster if that would take over an hour. It repeats after 30 times its shortest possible duration and at least 10 s, but within 24 hours | Rows that changed in memory; lost writes of both a page and its checksum |
| Checksums of the state file, the log and `replica`, read from the device past all caches | At the end of each scrub, at 100 MiB/s, or faster if that would take over 6 hours | Damage that only the next restart would meet. `replica` is rewritten from memory |

Only a majority of all voters decides. A learner has no vote.

| Verdict | Condition | The replica |
|---|---|---|
| Confirmed | A majority has its hash | Answers, and may send a snapshot or a backup |
| Unconfirmed | Too few voters reply, and none has another hash | Answers only if it did before. Copies nothing |
| Disputed | A voter has another hash, and no majority decides | Answers nothing, sets `is_disputed`, stays in Raft and compares again |
| Outvoted | A majority of active voters has one other hash | Is corrupt |

A dispute ends when enough voters run. If they are lost, restore a backup.

A replica that fails a check or is outvoted answers nothing more, writes `corrupt-ID` into `data_dir` and exits.
At its next start:

| The other replicas | The replica |
|---|---|
| Have a quorum and a confirmed leader | Moves its files to `retired/ID`, joins as a learner, and deletes them once it is ready. It waits, and logs why, until twice the size of `state.redb` is free |
| Have none within 3 s | Scrubs its whole state. If that passes, it removes the marker, starts, and is compared again. Otherwise it keeps its files and waits for the quorum |

`status` reports a problem while a replica has less than three times the size of `state.redb` free, so the alert `ProcessProblems`
fires before a refill stops fitting.

If three are corrupt, restore a backup.

At the start, a read that gets `EIO` for a second while the device stores and returns new files counts as corruption too.
Later, one `EIO` on a page of the state file does.

A file with the format marker of a later release, or a record with a valid checksum that does not decode, is
not corrupt: the replica names the file, changes nothing and exits. A release that changes the format of `replica` or of the log first raises the
version of `log/0.end`, which a checksum covers. So beside a current end marker, a higher version in those files is corruption.

A replica answers once a majority has confirmed its hash, but only a complete scrub shows that its rows have that hash.
Until its first scrub ends, it sends each query to the other voters too, and returns an answer that two replicas give.
As the leader, it reports a command's outcome only after a majority has confirmed the resulting hash. It sends its cluster map
only once a second replica has had the same, and a `status` only if a second replica has the rows that it read. The checks before a drain,
a revocation or a replacement need the same confirmation. After that scrub, corruption of a replica's memory can change that replica's answers until the comparison or the scrub
finds it. It deletes no projection, because a node needs the verdict `Dead` from two replicas.

After a failed fsync the page cache may hold data that the disk lacks. The replica exits with status 74,
which its unit does not restart, and writes `fsync-failed-ID` into `data_dir` and `$RUNTIME_DIRECTORY`.
It refuses to start until the host reboots, and then treats its files as those of a replica that failed a check.

## Full disks

Equal disks fill together, and without a quorum that can append there are no reads either. So new data is
refused while a reserve remains. The leader's own disk is the wrong measure: one small disk would then refuse
writes for as long as it leads, and three full followers would still end the quorum. Every replica polls the voters
instead. Another program that fills the file systems still stops the replicas.

One threshold was not enough. Deletions were exempt, but each writes a log entry, an outcome and a marker, so deleting
absent keys used up the reserve. And on 12 MB disks uploads alone did: the retained log and a log file were larger
than the disk, and redb holds two seconds of pages in memory, which no measurement of free space shows.

A second fixed threshold would have to cover the worst checkpoint, which copies the whole state. Instead the leader
charges each command an upper estimate until a measurement reflects it: four times its size, 512 bytes for each
key, and 32 KiB of copied pages for each key, up to the size of the state. Far from a threshold that refuses nothing.
The log's sizes now follow the file system's.
