# Rolling upgrades start from 0.6.0

**Problem.** Release 0.6.0 served six feature levels. Outside the state machine, 28 comparisons of the level each had a fallback,
and repair had two wire formats. Every checkout built four old releases for the upgrade tests, in an estimated 6.5 minutes.
Yet only 0.1.0 had a recorded cluster: no test restored a backup or an archive that 0.2.0 to 0.6.0 had written.

| Option | Result |
|---|---|
| Keep every level | Each new mechanism must work beside five older releases |
| Raise the minimum of the one supported range | Refuses old state files, and stops a replay at an old finalization |
| Convert each replica's files offline | The replicas stop at different indexes, so their hashes would differ. A full stop does not empty the log |
| Raise the level at the first start | Irreversible without a decision, and one upgraded replica that wins an election would end every older process |
| Require each process's registration, as a finalization does | Below level 6 the catalog would have to serve registrations, revocations and host replacements |
| **Read every level, serve from 6, and log the raise at the administrator's command** | Chosen |

**The command** is `upgrade finalize`, because it already was the irreversible step, and the one that follows the full stop from 0.1.0.
Below level 6 it stops at 6: no process has registered its release yet.

**Older processes.** Every server from 0.2.0 repeats a refused `GetProcess` at all replicas within 5 s. From 0.7.0 the query has a field,
so the leader recognizes the older ones, and raises the level only after 6 s without any. This is a guard against a forgotten process, not a proof:
one that is cut off meanwhile exits when it sees a level outside its range. An older replica needs no detection, because it answers
with the old level, at which every new process exits.

**Fixtures.** Each is about 500 KB, mostly projections. From 0.3.0 on, the release before it created the cluster, so that its log includes a finalization.
They were recorded with a date in the past. Their authorities' certificates expire in 2036.

**Wrong guess.** The level checks looked unused by tests, but the mock catalog of the node tests ran at level 1. At level 6, eight tests of
deletion failed: a node first asks three other operators whether a restore has superseded its catalog. The mock cluster now has them.

**Cost.** A backup from before level 6 serves no read on three hosts, because the raise is a commit, which a restored catalog makes only with four.

## What each feature level added

| Level | Adds |
|---|---|
| 1 | Release 0.2.0. A catalog that 0.1.0 wrote starts here |
| 2 | Processes report their problems and their certificates' expiry (`ReportHealth`), which `status` shows |
| 3 | Release 0.3.0: repair in batches and by stripe ranges, backdated mutations, `catalog accept-loss`, and the keeping of restored parts |
| 4 | Release 0.4.0: a stricter order of mutations and of modification times; previous owners confirm parts; nodes check the catalog's history, and release groups without a checkpoint; followers ping the leader; gateways report writes that a restore lost |
| 5 | Release 0.5.0: the leader pings its followers; the map stores each replaced host's successor; branches, their positions in acknowledgements, and `RecordRollback`; gateways and nodes ask nodes about restores; signed dates and locks of tags; `AbandonSegments`, and the retention of an expired lease's segments; markers for other clients' signed dates, which a bucket inherits from its deleted predecessor; a discarded part's flag in the grace queue; hashed keys in deletion markers; queued segments; the time of a restore; the groups that a node stores from before one, in the map; each node's mount point |
| 6 | Release 0.6.0: completions queue their omitted parts; shared dates, new dates for delayed overwrites, and signed dates of parts, uploads, buckets and settings; discarded parts wait for every gateway's report, and survive a restore; salted checksums in archives; the offset of the leader's wall clock; dead rows from before a restore stay |
| 7 | Release 0.7.0: tickets, with which the leader orders and dates mutations; the catalog's lease, which nodes grant on an `ExchangeHeads` stream |
| 8 | Release 0.8.0: versions and Object Lock; the event log, and the maintenance and drain of hosts |
| 9 | Release 0.9.0: lifecycle rules, conditional deletions, erasure and sealed names; the record of removed keys for `object restore`; turns of maintenance |

## Independent check

A second model compared the deleted and retargeted tests with those of 0.6.0, and ran the real binaries of 0.2.0 to 0.6.0.

- The retargeted tests keep their assertions, and the deleted ones covered deleted code, with one exception: nothing checked that an unfinalized
  cluster refuses level 7. The roll-back test does again.
- That test assumed that an emptied replica replays the log, but it passed with an entry of level 7 in it. A stopped replica now receives
  the entries as 0.6.0, and the test fails if the leader omits its check of the level.
- The fixture tests fail without each of the gate's three parts: the refusal of requests, the wait for the command, and the search for older processes.
- A backup of level 5 or 6 is now also restored while the nodes store heads. There, `status` said that reads were served by a catalog without a lease.
- The two upgrade tests under load failed 1 of 18 runs at load averages of 150 to 270. Every refusal came from a gateway of 0.6.0, for a write of a
  contended key that took over 160 ms. In the failed run such writes took 570 to 900 ms, and the probe recorded repeated stalls. The limits are unchanged.
