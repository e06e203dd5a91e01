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
key. A sealed setting could hold the copies, but a compromised gateway could replace that and so hide locked versions. They have an append-only table.

## The feed

| Option | Verdict |
|---|---|
| A ring of 131,072 changes (prototype) | A busy bucket forces a scan after minutes, and a quiet one keeps an erased key for ever |
| The existing `NAMES` table, which is in commit order | No further write, but it has no delete markers and no deletions |
| **Markers, trimmed after `tombstone_retention`** | Covers a day at any rate, and needs no cleanup command |

The feed gets every key of a successful mutation, and a reader finds out what the key has now. So a new command needs no code for the feed. Only additions
must be complete: the index may keep the key of an upload that the catalog aborted, and the first listing that meets it removes it.
A cursor names its commit and branch, because a rollback repeats sequence numbers in the same incarnation.

## The index

| Option | Verdict |
|---|---|
| In memory (prototype) | 46 bytes per key, a scan at each start, and 503 above a limit |
| redb with plain pages | Leaves a sorted list of all patient identifiers on each gateway's disk |
| **redb over a backend that encrypts each page** | About 130 lines. Any failure replaces the file, since the catalog has its content |

A scan yields keys in random order, so each page of 8,192 would rewrite about as many B-tree pages. It sorts 64 MiB of them first.
`docs/sealed-names.md` has the figures: a million keys take 5 s without the file and 0.3 s with it.

## Why it is not the default

Readiness does not wait, no size is refused, and `tests/s3` passes with `seal_new_buckets`. But a gateway without an index must scan before it lists, and
at the measured rate that exceeds a listing's 45 s from about 9 million keys (extrapolated). After a catalog restore all gateways scan together, and Orthanc
cannot read meanwhile. A parallel scan, an index that gateways copy from each other, or one that rewinds to the restored commit would remove that.

## Mistakes found on the way

- Running all of `tests/s3` with sealed buckets found one failure. A bucket that is created again inherits the deletion markers of its predecessor, and under another
  name key none matches, so a write from a proxy's queue undid a deletion. The first fix dated the bucket's deletion and creation, which misses a key
  that another client deleted. Now each bucket has a client's latest date for any key, which a successor of another form applies to all keys.
- Erasure sent its prefix to the catalog as a filter, and reads the removals of deleted buckets. It now filters at the gateway, and a deleted bucket's row keeps the name key.
- A search for a plain key must also look for each byte plus one, the encoding of table keys.
- Each page of the index file is authenticated alone, so an older copy of a page passes, as in a backup of a running gateway. A listing then returned 285 of 1,200 keys,
  or redb panicked. The file is now verified against redb's checksum tree when it is opened.
