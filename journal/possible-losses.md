# What may be destroyed when commits may be lost

## Problem

A segment without a row in the catalog is garbage, unless the catalog has lost its commit. Release 0.9.0 derived "commits may be lost" separately for verdicts, discarded
parts, the end of grace periods, trimming, erasures, lifecycle rules and the monitor's timers. The derivations disagreed:

| Disagreement | Result |
|---|---|
| The monitor took any open lease for its gateway's report. A command-line tool opens one under the same identity | Nodes deleted an acknowledged write that a rollback had lost |
| The monitor kept an expired lease until its gateway returned, but verdicts called its segments `Retained`, which erasures take for temporary | A dead gateway's upload stayed for good, beside a complete receipt |
| Trimming assumed that a segment without a row is dead unless a loss is *known* | An erased segment became `Retained` again |
| A renewal opened a lease that the catalog lacked, after the report of the rollback that had lost it | The lease's lost writes were dead once it closed |

## The rule

**A segment that may have been committed ends only by its gateway's complete report or by an approved erasure, never by time.**

`rollbacks.rs` holds the whole decision. `find_possible_loss` names the reason: a reported rollback, a restore, or an election during an expired lease that its gateway has not
confirmed. `get_default_verdict` is the verdict of a segment without a row. Verdicts return it, an erasure covers a segment for which it is `Unknown`, and a dead row is trimmed
only if it is `Dead`. So the three cannot disagree. The older levels' flags still select which reasons count, because their logs must replay.

A discarded part has a row, and its completion may have been lost under any lease of its hospital. The first version left such parts `Retained`. Model testers then erased the parts
of a lost COMPLIANCE object, and found receipts that waited without end for a grace period. So they get the row `Unknown`. If the reports show no loss, it becomes dead when
its grace period ends ([bug 1243](bugs/bug-1243-unconfirmed-parts.md)).

## Options

| Option | Result |
|---|---|
| The monitor awaits the complete reports that it holds in memory | Ends the loss at every level, and is used below level 10. But only the leader knows them, so no verdict or erasure can depend on them |
| Treat every expired lease that spans an election as lost, without recording reports | After each restart of a whole cluster, receipts would wait 2 minutes for the expiry, and then report uploads as lost for 8 minutes, although their gateways had confirmed within a second |
| Treat every expired lease as lost | Receipts would also list the uploads of a gateway that crashed without an election. Each crash would cost every node two sweeps of all records |
| End the retention when the gateway is revoked | Tried in [bug 14](bugs/bug-014-undetected-rollback.md): it deleted lost writes |
| **Log each complete report (`ConfirmHistory`)** | One small command per gateway and election. Every replica can then classify a lease |

The command names the leader's branch, so that a report to one leader confirms no later election.

## Costs

- A receipt waits while a gateway of its hospital has an open lease and has not reported since an election: a second, or `lease_timeout` if that gateway is down.
- While any expired lease is unconfirmed, the first receipt after each such expiry, and after a node's restart, needs a sweep of all records.
- A segment that is deleted while its expired lease is retained keeps its dead row: at most the writes of one lease per crash.

## What remains

- In a bucket with Object Lock no erasure covers such a segment, because its lock would be lost with its commit. The receipt says `unknown_lock`.

## A lost lease

If a rollback lost the opening of a lease, its segments were `Unknown`, but no row showed that they might exist ([bug 1541](bugs/bug-1541-lost-lease.md)).

| Option | Result |
|---|---|
| A sweep after each election that some gateway has not confirmed | One stopped gateway costs every node a sweep per election. It misses a command-line tool, which has its gateway's identity |
| Always list the `Unknown` segments of the last sweep | That sweep can precede the rollback |
| **Use a lease only once its opening is settled** | Chosen. A rollback then either keeps the lease, or stops the catalog until a restore. Both make nodes sweep |

A process's first write waits for one more head. A rotation waits for a periodic head, while writes continue under the old lease.
