# Locks and rules that a catalog loses

## Problem

Locks and lifecycle rules are rows of the catalog, so a restore or a rollback can lose them. Release 0.9.0 then destroyed what they protected:

| Lost commit | Result |
|---|---|
| A legal hold, a retention, or a bucket's Object Lock | `object erase --immediate` destroyed the version. So did a DeleteObject with its ID, one grace period later |
| The deletion of a rule, in a rollback of the last two seconds | Only its gateway knew. If that was down, the rule applied again once the gateway's lease had expired |

Both have one cause: the catalog could not tell a history that had lost a protection from one that had not.

## The rule

**A protection is acknowledged only once the nodes have stored a head that includes it, and a catalog that has lost one destroys nothing older until
the hospital has confirmed.**

1. The leader holds the reply to a protective mutation until it is [settled](settled-actions.md). A rollback that loses it then lacks a settled head, so the
   catalog stops until it is restored. A restore already pauses all rules.
2. Each head has a digest of every hospital's last commit that may have added a lock. `catalog accept-loss` compares those of the lost head with the restored ones.
3. Where they differ, the hospital's older versions count as locked, no older segment leaves its grace period, and the catalog accepts and approves no immediate
   erasure. `coravel object confirm-locks` ends that.

The second guard covers a bucket whose versioning was lost with its lock. There an overwrite replaces the version, and refusing it would stop the hospital's work.

| Protective mutation | Changes the digest |
|---|---|
| Object Lock for a bucket, a retention, a legal hold | Yes |
| Any change of lifecycle rules, a bucket's deletion, tags in a bucket that has rules | No |

A write with a lock waits for nothing. Its lock is lost only with the version, whose bucket is known to have Object Lock, so no erasure covers it (`unknown_lock`).
At first DeleteBucket and a plain bucket of the same name defeated that, because the restored bucket was empty. The catalog now keeps the names of such buckets.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Refuse in the erasure command after any restore | Leaves DeleteObject, and depends on the client |
| Protect only buckets that have Object Lock | Misses a bucket that got it after the backup |
| Protect every bucket after every restore | A hospital without locks would free no space until it runs a command that it has never needed |
| Store each lock on the nodes, as a segment | Could restore the locks themselves. It needs a new kind of record in repair, salvage and collection |
| Expiry waits for every gateway that was down during an election | One retired gateway stops all expiry, and locks remain exposed |
| One digest for the cluster | One hospital's lost lock would stop the others' deletions |
| **32 digests in the head, by hospital ID** | At most 162 bytes, whatever the number of hospitals. Beyond 32, hospitals share a digest and so a confirmation |

The first version marked the hospitals that had a bucket in the backup. One without any could then create a plain bucket of a lost one's name, and erase its
locked writes. So the mark is per digest, and only the confirmations are per hospital.

## Costs

A protective request takes one round of heads. Rounds start at least 50 ms apart, so one connection makes at most 20 such requests a second, and concurrent ones share
a round. While they continue, each node syncs up to 20 heads a second instead of one (calculated; not measured on hard disks). Without a lease quorum of the nodes
they fail with an unknown outcome, instead of succeeding for the lease's 60 s. An operator can see when a digest changes, and so that one of its hospitals has set some lock.

PutObjectLegalHold through boto3 on six nodes, with development builds on a busy machine, three alternating runs each:

| | Median of 60 sequential requests | 32 threads, limited by the client |
|---|---|---|
| Without settlement | 10.3 to 10.9 ms | 250 to 274 a second |
| With it | 51.1 to 51.3 ms | 226 to 243 a second |

## Without a head, and without the bucket

`accept-loss --unfenced` may miss the last head, or have none. A restored catalog then counts every digest as different, so every hospital confirms. Marking only the hospitals
that have used Object Lock would miss one that began after the backup. The first version kept the backup's digests. The nodes then stored those, and a model tester's second
restore of that backup found no difference, and erased a held version. So the catalog replaces them all (`restore_after_an_unfenced_one_detects_the_possible_loss_again`).

A locked bucket that was created after the backup leaves no trace, and an application may create a plain one of its name long after `confirm-locks`.

| Option | Result |
|---|---|
| No erasure of any lost write after a lost lock | One lost retention would make the lost writes of every plain bucket permanent |
| A Bloom filter of the locked buckets' names in the head | Exact enough, but an operator could test it for guessed names |
| The lock in each recovery record | The gateway knows neither the bucket's default nor later holds |
| **A second digest, of the commits that enable Object Lock** | 32 to 160 more bytes. If it differs, no erasure covers lost writes in a bucket that is created afterwards |

That also blocks the lost writes of a plain bucket that was lost beside a locked one, and those of a later restore in such a bucket. Their receipts say so.

## Two limits that stay

**Below level 10 nothing is detected.** Any replica may then be of release 0.9.0, and may lead. It issues heads without digests, and must apply each logged deletion with the same
result as the others. So no rule that a newer replica adds can hold until the finalization.

**An old catalog acknowledges deletions for up to 60 s after `accept-loss`.** A deletion involves only a gateway and the catalog. Cut both off from the nodes, and compare two
histories: in one the nodes have fenced the catalog for a restore, and in the other they pause for 30 s. Both processes receive the same messages, and the second history must be
served. Only settling every deletion avoids that, which takes 51 ms instead of 10 (above), and ends that promise. It would save nothing: the administrator has just accepted the loss
of all that catalog's later commits, a lost deletion destroys no data, and the gateway reports it.

## What no server can tell

The digest shows that a lock is lost, not which. The hospital finds that in its gateways' audit logs, and a confirmation without setting the lock again is its
own decision. A lock that was set below feature level 10 is covered from the finalization on: that changes the digest of each hospital with Object Lock.

MinIO keeps a lock in the version's `xl.meta` on the same drives as the data, so it has no separate catalog to restore. If those drives return to a snapshot, the
lock is gone without notice. That is inferred from its format, and was not run.

## Tests

`test_lost_protections.py` loses a hold in a restore, and rolls the replicas back directly after an acknowledgement. `lost_locks.rs` covers the grace period, a second
restore, a backup of level 9 and another hospital's loss.
