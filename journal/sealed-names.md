# Sealed object keys

## Problem

A search of the catalog's files for a patient identifier found it in the state file, the log, the archive and every backup.
Hiding a key is easy. The difficulty is that S3 listings are sorted, take any prefix and delimiter, must be linearizable across
gateways, and precede every read by Orthanc. An earlier prototype (be71e9e) sealed every bucket by a migration, kept its index in memory and
delayed readiness for it. This design keeps its cipher and its one-query page. Options without figures were judged on paper.

## What the catalog stores

| Option | Verdict |
|---|---|
| **Deterministic encryption as the key** | No existing command or row changes, so versions, locks, lifecycle rules and erasure work unchanged |
| A keyed hash, with the sealed name beside it | A new field in every command, row and response that has a key |
| Order-preserving encryption | The files alone reveal order and common prefixes, which is much of an identifier |
| Each path component encrypted | Only `/` works as the delimiter, and Orthanc's bucket is one directory |

The prototype marked a sealed key by a prefix. A plain bucket must accept any key, so here the request states the name key's ID.
The leader checks it **before** it logs a mutation: a refusal in the state machine alone would leave the plain key in the log and the archive.

## The name key

The prototype derived it from one hospital key, whose loss made every object of the bucket unavailable. It is now random, with a copy under each hospital
key from the bucket's creation on (bug 1502). A sealed setting could hold the copies, but a compromised gateway could replace that and so hide locked versions. They have an append-only table.

## The feed

| Option | Verdict |
|---|---|
| A ring of 131,072 changes (prototype) | A busy bucket forces a scan after minutes, and a quiet one keeps an erased key for ever |
| The existing `NAMES` table, which is in commit order | No further write, but it has no delete markers and no deletions |
| **Markers, trimmed after `tombstone_retention`** | Covers a day at any rate, and needs no cleanup command |

The feed gets every key of a successful mutation, and a reader finds out what the key has now. So a new command needs no code for the feed. Only additions
must be complete: the index may keep the key of an upload that the catalog aborted, and the first listing that meets it removes it.
A cursor names its commit and branch, because a rollback repeats sequence numbers in the same incarnation.

## The feed of a full catalog

A deletion appends its key to the feed, so it freed no space for a day (bug 1650). Only the last option was built.

| Option | Verdict |
|---|---|
| `Trim` with a later time | It waits for every older lease to close, and it also removes the tombstones that a returning node needs |
| No entry for a deletion | An erased key would stay in each gateway's index until a listing meets it |
| Trim everything as soon as the catalog is full | A recursive deletion would scan the bucket for each page |
| **`TrimFeeds`, for the changes after which the catalog has been full for 5 s** | A gateway that follows the feed every 3 s keeps its index. An idle one, which reads it every 30 s, may scan |

A scan that takes longer than 5 s can start again for as long as the catalog stays full and deletions continue. The entries of the marker queue stay for
`tombstone_retention`: they have no object key, and a change does not record the time by which its entry could be found.

## The index

| Option | Verdict |
|---|---|
| In memory (prototype) | 46 bytes per key, a scan at each start, and 503 above a limit |
| redb with plain pages | Leaves a sorted list of all patient identifiers on each gateway's disk |
| **redb over a backend that encrypts each page** | About 130 lines. Any failure replaces the file, since the catalog has its content |

## Building an index

Release 0.9 refused a listing that had waited 45 s for the index. Its scan was sequential, and inserted each 64 MiB of sorted keys
into the whole B-tree, so its writes grew with the square of the key count.

| Option | Verdict |
|---|---|
| **No timeout; after 15 s the response starts and continues with whitespace** | Removes the refusal at any size. A late failure aborts the response, since a client takes `<Error>` under 200 for an empty listing |
| Interim `102` responses | Would keep the real status, but Python's `http.client` skips only `100` |
| **Four ranges at once, and an external merge sort inside the encrypted file** | Writes each key twice, whatever the count. A restart lost the scan's progress, until bug 1503 |
| A checkpoint of another gateway, stored in the cluster | Not built. It needs a writer's election, storage outside the buckets and the erasure of its keys, and a restore can invalidate it |

One bucket of 3 million 40-byte keys, release builds, three alternating starts without an index, on tmpfs and loopback. The machine was a shared 32-core Zen 5
with a load average of 33 to 56, so the times are upper bounds. The ranges and the sort were not measured separately. All keys were then listed and compared, and 0.9 listed from the new file.

| | 0.9 | Now |
|---|---|---|
| To the first listing | 15.3, 13.6, 16.0 s | 9.0, 8.3, 11.0 s |
| The gateway's CPU time | 13.7, 12.7, 14.7 s | 10.3, 9.8, 10.4 s |
| Written; the file | 635; 393 MB | 544; 205 MB |
| Peak memory | 264, 309, 207 MB | 234, 255, 276 MB |

That is 3 s per million keys, or 5 minutes for 100 million (extrapolated). The guess was 1 s. A profile shows 27% in `memcmp` and 30% in the allocator, and under 10% in the cipher:
each key is an allocation of its own. One arena per run would be the next step.

## Why it was not the default at first

The default from feature level 10 was built (7beab208) and checked against these conditions.

| Condition | Result |
|---|---|
| Readiness does not wait, and no listing is refused for its size | Holds |
| The main job and small requests lose at most 5% | Holds, by the table below |
| `tests/s3` passes with `seal_new_buckets` | Holds: 472 pass. One more failed only because the harness overrode that test's own setting |
| A program that follows the 0.6.0 documents keeps working | **Fails** |
| The cluster tests pass | **Fails**: 2 of the 33 that finished in the time allowed, of 152. One expects the plain key in the Trust's status, the other in the catalog's file |

The 0.6.0 runbook takes a lost object's key from the Trust's `status --unrecoverable`, inspects it, and uploads it again or deletes it. With the default,
the status printed `s3://scans/Hxqy_edT...`, `object inspect` said that the key does not exist, and the DELETE returned 204 and left the lost object.
A script would report a repair that it has not made. Nothing can make the Trust print the plain key, because hiding it is the feature. So the hospital opts in, and adds
`object open-names` to that procedure. The default can change in a release that may break it.

Three alternating runs of one release build on a 32-core AMD EPYC with tmpfs. The host was busy during the first pair.

| | Plain | Sealed |
|---|---|---|
| 0.3 MB PUT per second | 2,933, 3,472, 3,682 | 3,386, 3,507, 3,581 |
| 0.3 MB GET per second | 9,087, 10,198, 10,604 | 9,938, 10,501, 10,582 |
| Loaded rebuild, GB/s | 0.87, 0.97, 1.13 | 0.98, 1.00, 1.14 |

A second attempt, with the default from the finalization of level 10, passed all of `tests/s3`. It failed `full_catalog_with_long_keys`: with a sealed bucket, the catalog
was still full 20 s after the deletion of every object, and with a plain one it recovered in 5.6 s. The probable cause, from reading, is the feed, which keeps the key of each PUT
and each deletion for `tombstone_retention`. A full catalog could trim the feed early, since a gap only causes a scan. It now [does](#the-feed-of-a-full-catalog), which ends the refusals on
256 MiB, but not on that test's 96 MiB (bug 1650).

## The default

That decision was reversed in 0.10.0: a changed runbook is no reason to leak patient identifiers. The bugs that stood against it (1500 to 1503, and the plain keys after a
replacement or a restore) were fixed first. The cases `full_catalog` and `full_catalog_with_long_keys` now name plain keys, so their workload is unchanged: their 96 MiB are
below the 200 MiB that a new replica needs, and `full_catalog_trims_sealed_feed` covers sealed keys on a supported size. `hedged_listings` names plain keys too. With sealed ones, its
pages had the same size and passed at a load average of 475, but at 800 three quarters got 503, while a plain run passed. The probable cause is that a sealed page takes the catalog
longer, so hedges start before its first byte. These options for an unfinalized cluster were judged on paper.

| Option | Verdict |
|---|---|
| Each upgraded gateway seals at once, since 0.9.0 reads sealed buckets | Behind a load balancer, the form is chance. A write key could delete a sealed bucket at a new gateway and create a plain one at an old gateway. Gateways of 0.9.0 also copy the name key under superseded keys |
| The same, but a write key may not delete a sealed bucket before the finalization | An application could not delete a bucket that it has just created |
| **The default changes at level 10** | All gateways agree at any time, and a downgrade leaves nothing behind. A gateway whose map has level 9 asks the catalog, and fails instead of guessing |

Three alternating runs of one release build, each on a new cluster on one machine: 5,000 objects of 1,000 bytes with 40-byte keys. The 32 cores had a load average of 120 to 245,
so the table has CPU time in microseconds per request, as gateways + catalog replicas, and no latencies. The load inflates those too.

| | Plain | Sealed |
|---|---|---|
| PUT | 1,634 + 3,502; 1,844 + 4,168; 1,962 + 3,996 | 1,788 + 4,176; 1,800 + 3,936; 2,094 + 5,160 |
| HEAD | 548 + 528; 640 + 706; 616 + 572 | 572 + 554; 694 + 714; 666 + 714 |
| Listing of one key | 1,095 + 1,585; 1,115 + 1,510; 1,210 + 1,535 | 2,030 + 4,735; 1,325 + 1,495; 1,565 + 2,175 |
| Listing of 1,000 keys | 7,000 + 4,500; 7,400 + 4,500; 6,500 + 3,600 | 11,700 + 16,900; 10,500 + 13,500; 10,400 + 12,000 |
| Catalog backup, bytes per object | 361 | 594 to 596 |

PUT and HEAD differ by about as much as the runs. A full page costs the catalog three times as much, because its keys are not adjacent. The backups include each object's entry in
the feed, which is trimmed after a day. Every gateway also keeps an index of each bucket, and a command that lists a bucket scans all of it into memory.

## Mistakes found on the way

- Running all of `tests/s3` with sealed buckets found one failure. A bucket that is created again inherits the deletion markers of its predecessor, and under another
  name key none matches, so a write from a proxy's queue undid a deletion. The first fix dated the bucket's deletion and creation, which misses a key
  that another client deleted. Now each bucket has a client's latest date for any key, which a successor of another form applies to all keys.
- Erasure sent its prefix to the catalog as a filter, and reads the removals of deleted buckets. It now filters at the gateway, and a deleted bucket's row keeps the name key.
- A search for a plain key must also look for each byte plus one, the encoding of table keys.
- Each page of the index file is authenticated alone, so an older copy of a page passes, as in a backup of a running gateway. A listing then returned 285 of 1,200 keys,
  or redb panicked. The file is now verified against redb's checksum tree when it is opened.
- That check did not cover a page that reverts while the file is open. A test without redb's cache then missed the first key, or redb panicked. The file now remembers
  8 bytes of each page's nonce, from the verification or the last write. A hash tree would add nothing, since the opening reads every page anyway.
