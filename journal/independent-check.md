# Independent check of the promises

## Problem

The fault tests share their author's assumptions, S3 client and checker with the product. This check of release 0.10.0
was made by a model that wrote none of the code and read none of it. It took the promises from the brief and the manual,
and wrote its own recorder and checker: about 1,050 lines of Python, kept outside the repository.

**On commit 68c6668c, 110,986 requests under 93 faults showed no lost write and no wrong answer**, apart from the commits
that one restore discards on purpose. That is one run, on one machine with tmpfs.

## Method

Five `coravel dev up` clusters run at once, for 200 s, with a release build. Each has two gateways and up to 11 boto3
clients, with retries off, that record every request with its start, end and response. The clients put, copy, upload in
parts, write and delete conditionally, delete in batches, read whole and by range, and list. They use hot keys, write-once
keys of boundary sizes and objects of up to 60 MB, in a plain, a sealed and an Object Lock bucket. In two clusters one
client times out after 1.5 s. The cache is on except in the upgrade, and four clusters have a grace period of 2 to 20 s.

The checker reads the record afterwards. A write with 500 or no response may take effect later; one with 4xx or 503 must
not. Each run ends by reading every key and version of the load through empty caches, with two operators killed.

## Promises and their checks

| Promise | Check |
|---|---|
| P1: five durable projections before the acknowledgement | Every process is killed under load, and the extents are parsed before any restart. The last 40 acknowledged write-once keys need five slots. An operator is then wiped |
| P2: linearizable reads, writes and listings; no mix of versions | A linearizability search per key, with listings as reads. Each body or range must match the write that its ETag and metadata name. A page that has a write-once key must have every key acknowledged before that write began |
| An abandoned PUT undoes no later one; `Last-Modified` never decreases | A constraint of that search; a comparison per key |
| Conditional writes and deletions, multipart uploads | Operations of the same model. Parts arrive in reverse order, and one is superseded |
| P3: no node can decode | No marker of a body, key or metadata value in any node's files or log. One slot per operator. The kernel's count of received TCP bytes in an idle rebuild |
| P4: exact repair | The payloads of a destroyed operator are compared with its successor's. `object verify` passes on 30 keys per cluster |
| P5: refusal below five operators, reads with four | No write that starts and ends in such an outage succeeds. No read fails while four operators, three replicas and its gateway run |
| Versions, retentions, legal holds | A second search, over each key's versions and locks, in which holds race with deletions. Directed: shortening, bypass without the right, default retention, expiry, `object restore` |
| Limited keys | Nine operations for each of three rights, two prefixes and two gateways. Append keys race with writers. Revocation within 1 s and expiry, with presigned URLs. Isolation of a second hospital |
| Lifecycle: nothing expires early | With days of 5 s: prefix, tag and disabled rules, overwrites, removed tags, locked versions, incomplete uploads |
| Erasure: a complete receipt means that the bytes are gone | Byte samples of all six projections of 30 segments are on the disks before the approval, and absent at the receipt and after a restart. The receipt is incomplete while a node is down. Locked keys and `patient10/` stay |
| Sealed names | No sealed key in the catalog's files, logs or backup, or in a gateway's data directory. The same scan must find the plain bucket's keys |
| The cache is never stale, and drops erased data | The searches above; samples of both gateways' cache files after the erasure |
| Quotas | Eight concurrent writers against 20 MB. Refused writes are absent, reads and deletions work, and the grace period counts |
| Restores: the old catalog neither serves beside the new one nor deletes; losses are reported | See below |
| Upgrades under load | 19 processes of 0.6.0 restart in random order. `finalize` is refused while one is old |

## Results on 68c6668c

| Cluster | Faults | Count | Requests | Acknowledged mutations | Violations |
|---|---|---|---|---|---|
| Operators | A node killed, wiped or corrupted; one to three operators killed or paused; two replaced, with a target or the leader killed and a helper paused for 30 s; every process killed | 15 | 40,406 | 11,340 | 0 |
| Catalog | One to five replicas with the leader killed, up to three paused, one wiped or rolled back; gateways killed, paused, stopped or wiped; a node, the leader and a gateway at once | 37 | 42,233 | 12,593 | 0 |
| Features | Nodes and the leader killed or paused during the directed checks | 16 | 10,813 | 3,078 | 0 |
| Restore | Five disks lost, and an archive restored; an older backup restored beside the old catalog | 3 | 4,735 | 1,815 | 0 |
| Upgrade | From 0.6.0, finalized; one operator replaced under load and one without | 22 | 12,799 | 2,902 | 0 |

- All 573 directed assertions held, 4,159 rebuilt projections equalled the destroyed ones, and 3,738 keys were read at
  the end.
- In the idle rebuild the target received 1.012 bytes per stored byte, and no other operator more than 0.87. Decoding
  needs 4. The sockets were sampled, so these are lower bounds.
- Outside outages and their own gateway's faults, eight writes failed. Each got the documented 503 for a delayed write
  while the leader was lost. In the upgrade only connections to a stopped gateway failed.
- **The fence.** The old catalog was paused for the restore, and resumed after `accept-loss` with one gateway and one
  operator. It answered nothing after the restored catalog's first answer. It acknowledged 994 deletions before that, yet
  all 200 objects among which they chose stayed intact, with a grace period of 2 s. `status` named the lost commits, locks and
  both gateways' lost writes. A version whose hold was lost could not be deleted or erased, and salvage returned all 20
  lost objects.

### The checker's own test

Each check alters one response at a time in a copy of its record. All 72 planted violations were found. The 17 kinds are: a
wrong byte, a wrong range, a short body, another version's metadata, a lost write, a refused write that appears, a stale
read, a stale listing, a decreasing date, an ignored `If-Match`, an ignored `If-None-Match`, an append key that overwrites,
a deleted locked version, versions out of order, a write acknowledged with four operators, a failed read, and an answer of
the old catalog.

## Findings

None is a loss or a wrong S3 answer within the manual's promises.

| Finding | State |
|---|---|
| While a restored catalog waited for `accept-loss`, `status` listed intact objects as having fewer than four projections, and pointed to `status --unrecoverable`, which then fails | Fixed in c87504da |
| An old catalog that keeps running acknowledges deletions for up to 60 s after `accept-loss`, and they are lost. Its uploads got 503, and a legal hold 500 | It follows from the lease, and `status` reports the loss. The manual now says so |
| `dev add-operator` starts the binary that created the cluster, so it fails after an upgrade that used another path | Only under `dev`. Replacing the file, as a package does, works |

Three earlier runs, of an earlier build of the same day, had 66,166 requests and 209 faults at a load average of up to 200.
Three of their 12 scenarios **failed**, each because of the harness: it read the second hospital's bucket with the first
one's key; it used a key of 0.6.0 for Object Lock, for which the changelog says that it lacks the right; and it met the
`dev add-operator` finding. The last two aborted the upgrade, whose teardown then counted as failed reads.

## Not checked

- Real disks, power loss, partitions, clock skew, HTTPS, separate machines, and more than 16 nodes. On tmpfs, a killed
  process shows nothing about `fsync`.
- The brief's scale: 500 TB in 24 hours, the read p99, and 20,000 repairs at once.
- P3 beyond markers and byte counts. It rests on the project's privacy tests. No node or replica was modified to lie.
- Two rolled-back catalog disks, `--unfenced`, `confirm-disk`, `replace-host`, drains, downgrades, and a restore from an
  archive that is being written.
- Issuers and `join`, key rotation, the audit log, form uploads, prefetch, suspended versioning, listings of several
  pages, and erasure after a restore or at the end of a grace period.
- The directed assertions had no planted violations. The scans for bytes and names have positive controls.

## With proxies, rights and an old catalog

Another model that wrote none of the code extended a tester's recorder with HAProxy, limited keys and their revocation, form uploads, overload, clock steps, and an old catalog beside a restored one.
**On commit f55b400b, 443,000 requests under 74 faults showed no violation**, and the checker detected all 40 planted kinds. Three earlier runs, with about a million requests,
each had a report that was a fault of the harness or its model, or documented behaviour. It did not check power loss, scale, latency, operators that lie, upgrades, TLS or quotas.

One lead is open: after `accept-loss --through`, `status` named no lost writes when all nodes had been killed in a cluster under 10 s old, and the writing gateway was absent.

## Earlier checks

Three checks of earlier releases, each by another model, are in this file at commit 68c6668c. None found a lost write or a
wrong byte.

| Check | Harness | Extent | Findings |
|---|---|---|---|
| First | Its own | 17 kinds of fault; parity equations on the files | Three limits that the manual lacked |
| Second | Its own | 19 kinds; 20,499 repairs at a pause; 22 machines with power loss and partitions | Four GETs closed after a power loss, probably on stale connections |
| Third | The project's | A review of the new data path and of changed tests; new seeds | A corrupt replica that never refilled; memory per repair; a scrub that starved; six weakened tests restored |
