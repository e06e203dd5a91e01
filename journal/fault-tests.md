# Fault tests on real processes

## Problem

Each crate's tests show that its own rules hold. The promises are about what S3 clients observe while
several processes fail at once, so they need a check that knows nothing but requests and responses.

## Design

`crates/cluster-tests` has the fixture, the history checker, the nemesis and 23 scenario tests.

```sh
cargo test -p coravel-cluster-tests        # the scenarios and seeds 1 to 6
scripts/test-long 200                      # the long form
coravel-history record --endpoints URL,URL --duration 5m --history-file FILE   # any running cluster
```

One seed starts five replicas, six operators of one or two nodes and two gateways. Eight clients put
(single, multipart, conditional), delete, read (whole, ranges, HEAD) and list four hot keys and a growing
set of write-once keys. The nemesis runs four rounds of overlapping faults, and one sequence that takes
the reachable operators from six to three and back. The grace period is 1 s and the sweep interval 2 s,
so garbage collection runs throughout. The seed fixes the schedule, not the interleaving.

| Check | How |
|---|---|
| Linearizable, no lost write | porcupine-rs on each key, against a register with `If-Match` and `If-None-Match`. Every key is read at the end. |
| No mixed body | The ETag names the expected bytes. The prefix of an aborted body is compared too. |
| No refused write appears | A 503 or 409 has no effect in the model. A 500, a timeout or a broken connection may apply at any later time. |
| P5 | No write that lies within an interval with four or fewer operators is acknowledged. PUT, an empty PUT and DELETE get 503. The first read with five and with four operators succeeds. |
| P4, and a truthful status | As soon as the status shows full redundancy after a loss, all six projections of every write-once key must equal a fresh encode. At the end, those of every key. |

| Choice | Alternative | Reason |
|---|---|---|
| TCP proxies that hold bytes and deliver them on healing | Packet filters; closing connections | Needs no privilege. Late delivery is what makes a stalled commit appear. |
| Search first without the unknown writes that no read saw | Always search with them | Each can double the search. A linearization without them is also one with them; the full search runs only if that fails. |
| Suspend the clients while waiting for full redundancy | Wait under load | Some sixth projection is always in transit, and unknown counts as false. |
| Destroy one operator's data and one replica's disk per round | Arbitrary destruction | That is what P1 and the restart rule cover. |

## Bugs found

The random histories found none. All four came from scenario tests. The last two first showed on two
busy cores with a real disk.

| Bug | Cause | Fix |
|---|---|---|
| A write committed with four stored projections | A data directory that was replaced by an older copy kept its disk incarnation, so the catalog counted the lost acknowledgement of a write in flight. | The reported incarnation includes the inode of `projections/`. The gateway then writes the segment again. A new incarnation at every start would also cover block-level snapshots, but costs a Raft entry per restart and voids the acknowledgements of long uploads in a rolling restart; it was not tried. |
| The status never returned to full redundancy, and the projection stayed absent | Only the process that reported an audit finding verified it again or told the node. A finding also blocks releases. | Gateways fetch their hospital's open findings each audit interval. A failed recheck is reported again, to the node and to the leader. |
| CompleteMultipartUpload got 503 while a node was being added | A group moved between the confirmation of the parts and the commit. | Confirm again and retry, with the same start. The confirmation waits up to 2 s instead of 0.3 s. |
| `status` failed after a catalog host was replaced | The new host was the leader, and a client without a cluster view had no address for it. | A client that is sent to an unknown leader reads the addresses from the follower's map. |

## Other failed runs

| Failure | Cause |
|---|---|
| The rollback test expected 503 and got 200 | The test was wrong: the gateway may write the segment again. It now requires that retry. This version fails on the binary without the fix and passes with it. |
| The same test got 503 on two cores | It killed the node before the gateway had sent all four segments, which left four operators. It now waits for the gateway's own count. |
| The audit test still failed after the first fix | The gateway had been killed between its report and its request to the node. That is the second half of the bug above. |
| The read-error test expected a scrub to repair files that fail with `ELOOP` | Only media errors count as damage. The test now expects the scrub to name them as unrepaired, and to repair them once they are removed. |
| The client's hedging test once counted no hedge | Not established. SIGSTOP is asynchronous, so the read may have been buffered first. The test now also reads while the nodes are paused. |
| `Address already in use` at one cluster's start | Concurrent runs with different `TMPDIR` values do not share port claims. |

## Planted faults

`history/tests.rs` has a known-bad history for each check. These faults were also planted in the
product, one at a time, and not committed.

| Planted fault | Result |
|---|---|
| Replicas answer queries without a read index | 1 of 6 seeds failed: two keys were not linearizable. Gateways prefer the leader, so few reads are exposed. |
| Four operators suffice for DELETE | 6 of 6 seeds failed. |
| An uncommitted segment under an open lease is dead | 3 of 6 seeds failed: redundancy never returned. |
| Every watermark counts as complete | 3 of 6 seeds failed with an absent projection, and so did the status test. |
| A restarted replica is active at once | The old-disk test read 404 for an acknowledged object. |
| A stalled write displaces one that started later | The stalled-write test read a deleted object. |

## Runs

On tmpfs, on 32 cores with a load average of 55 to 110 from other work. At 7937d3c a seed took 12 to
34 s, with a median of 19 s.

| Code | Nemesis | Seeds | Passed |
|---|---|---|---|
| 5a5eb13 | first version | 1 to 100 | 100 |
| with the first fix and half of the second | the same | 101 to 300 | 200 |
| 2aa660c | adds drains, expiring leases, a gateway beside a deposed leader | 1 to 240 | 240 |
| 65a1206 | adds nodes that lose only their callers or only the catalog | 1 to 300 | 300 |
| 7937d3c | the same | 301 to 500 | 200 |
| 08d2264 | the same, beside a cold build | 1 to 200 | **199** |
| f4ae00b | the same, beside the long stress tests | 1 to 200 | 200 |

Seed 32 failed in its last step, with no violation in its history: `object verify` called an intact projection
unavailable, because its node was silent for 1 s on the overloaded machine. Verification used the silence timeout of
reads, which have other sources; it now waits for the stall timeout. The seeds are unchanged, and a new test with a
paused node fails without the fix.

The scenarios and four seeds took 130 to 135 s on two of those cores and a real disk.

## Silent corruption

Each seed has two more rounds, four in five of them with a drain or an operator's replacement. Three seeds
in four run the catalog without a cache. The nemesis restarts a replica that exits, and never wipes one that
it corrupted silently.

| Fault | How |
|---|---|
| State file | Flips bits of object keys and of other used bytes in the running leader, or in the replica that answers most lookups |
| Rows | Empties `OBJECTS`, `SEGMENTS` or `GROUP_INDEX` during a restart, with valid page checksums and a stale or an updated hash |
| Log | Flips, truncates, zeroes or removes a log file or the end marker of a running replica |
| Snapshot | Wipes a follower while the leader is corrupt, and flips a bit of the received file through `/proc`. It hit 29 of 29 times |
| Archive | Damages one host's files. At the end, each file of one generation is damaged in a copy and restored; then the catalog is replaced by a restored one, and every key is read |

| Planted fault | First nemesis | Final nemesis |
|---|---|---|
| No page verification | 1 of 6 seeds failed, only by a panic | 1 of 6 failed, with wrong listings and keys that were not linearizable |
| A restore ignores the lost range | 0 of 2: another generation covered the random file | 2 of 2 ended at an earlier commit index |

The first rate is low, so a clean run of a few seeds says little about page verification.

| Code (debug build, tmpfs) | Seeds | Passed | Failures |
|---|---|---|---|
| First nemesis | 1 to 16 | 13 | 13, 15 and 16 waited 60 s for a node scrub at a load average of about 200 on 32 cores. Scrubs run under `SCHED_IDLE`; they took 8 to 38 s just before, and under 2 s in a later run |
| Final nemesis | 1 to 37 | 36 | 15: a wrong answer |
| With the check before the first read | 13 of those, and 38 to 80 | 55 of 56 | 52: a panic. Seeds took 19 to 40 s |

- **Seed 15.** A replica restarted with an emptied `OBJECTS` table, and listed a key as absent within 100 ms, before
  its first scrub had finished. A replica now compares its hash and scrubs up to 65,536 rows before its first
  read. In a larger state, rows that change under valid checksums can still give wrong answers until the scrub
  reaches its end. The interleaving is rare, and no deterministic test reproduces it.
- **Seed 52, open.** With a truncated `state.redb`, redb failed an assertion at every start while it shrank its
  allocator to the file. The replica answered nothing, but needed a wipe instead of refilling itself.

## Not covered

- Power loss: a killed process keeps its page cache. Clock skew. `EIO` and `ENOSPC` from a real device:
  the tests use `capacity_bytes`, a removed data directory and files that cannot be opened.
- A node's proxy cannot tell its callers apart, so no partition separates one gateway from one node.
- A block-level snapshot that is restored while a write is in flight still counts as an acknowledgement.
  Repair restores the projection from the other four.
- The operator that discards data is an honest node whose files are removed, not a modified one.
