# Status that tells the truth, and rolling upgrades

## Reachable projections

**Problem.** With one operator and two other disks stopped, 100 of 376 objects were unreadable while the status
showed 0 unrecoverable: the count came only from repairs that had failed, and a node that is down attempts none.
Under 15 uploads a second, `full_redundancy` was true in 3 of 450 samples, so the text always said DEGRADED.

The options below were judged on paper unless a figure is given.

| Option | Why not |
|---|---|
| Count the owners that are up, per group | An empty or rebuilding disk is up. It misses the case that matters during a rebuild |
| Count the owners whose watermark covers the segment | Watermarks trail by up to 2 s, so every fresh write looks unreadable. One lost segment holds a watermark down, and every later segment of its group would be listed as lost |
| Scan the index for each status | 16,000 rows per group at full size |
| **Watermarks, the commit's acknowledgements, and up to 128 named gaps per node** | Chosen |

One pass over the assignments gives each group a lower bound. Rows are read only where that bound is not exact, with
a budget. The first draft of the fallback counted unread segments as unreachable, which would raise the alarm during
any burst of small writes. Five owners acknowledge each commit, so the bound is the current owners minus one.

A seeded model of the disks gives the same counts and the same list. On a cluster with four nodes down, the list equals
the keys whose GET fails. An object is listed at its first unrecoverable segment, so pages need no memory of each other.

One status with 996 nodes, 16,384 groups and 100,000 objects (`metadata_scale`, dev profile, a busy machine, no process
records) takes 8 ms when healthy, 5 to 7 ms with one or two operators down, and 12 to 16 ms with three. A release build
and the earlier code were not measured.

Known imprecision: a previous owner reports no watermark, so it counts for what it acknowledged if it is up and its disk
is not empty. One that was rolled back is noticed only when the new owner's repair fails.

**The lag** needs the time of a commit index. Storing it would add bytes to 264 M rows. The leader samples index and
time, and thins old samples to 1% steps (4,096 samples cover a million commits within 5%). That alone would reset the
lag at each election, so older commits use their object's modification time.

## Feature levels

| Where processes state their release | Result |
|---|---|
| In heartbeats, as soft state | A new leader knows nothing of a process that is down, gateways send none, and a roll-back can race with the finalization |
| In the cluster map | A restart of 1,000 nodes would send 1,000 deltas to 1,000 watchers |
| **In a table, through the log** | Chosen. The check and the roll-back have one order, and a process that is down counts with its last release |

A process is not ready until its record is current. Otherwise a finalization straight after a roll-back could pass.
There is no `--force`: revocation and `replace-host` already say that a process is gone for good.

The test needs a real second level. The comparison of state hashes was the first candidate, but it needs no log command.
Holding back a fix for a wrong answer until finalization would be a poor trade. Health reports are a new request, a new log
command and a new field of a row, and lose nothing while they are off. `max_feature_level` makes a process refuse them
as an older release would. This does not exercise an older binary's decoder; the first release after 0.2.0 can.
The test fails when the level check is removed.

## Rolling upgrades start from a finalized 0.9.0

**Problem.** Release 0.10.0 served levels 6 to 10. Level 6 has no tickets, lease or fence, so gateways and nodes had a second
mechanism for each, and every fix had to hold in both. A restore at level 6 had no fence, which was a known way to lose data.

| Option | Result |
|---|---|
| Keep levels 6 to 8 | Two orders of mutations and two detections of a restore, and CI builds two old releases |
| Serve from level 7 | Ends the second mechanisms, but keeps two levels that no test ran with their own releases |
| Raise the level at the first start | One upgraded replica that wins an election would make the change irreversible for all |
| **Serve from level 9, and reach it through the gate that level 6 had** | Chosen. It costs a cluster below level 9 a full stop, or a rolling upgrade to 0.9.0 first |

The state machine keeps every rule flag of the old levels, because logs and archives replay under them.

Three things did not follow from changing the constant:

- The gate knew an older process by a missing field, which releases 0.7.0 and 0.8.0 send. It now compares the range. Release 0.9.0
  supports level 9 and blocks nothing, so a restore in the middle of a rolling upgrade does not wait for the operators.
- A leader of 0.9.0 at level 8 confirms `RaiseToServedLevel`, which means level 6 to it. The new command would have printed that it had
  raised the level. The request has a new number, which that leader refuses.
- A backup of level 6 is now raised before it serves, so it fences the nodes, and deletions wait for a settled head. If the nodes have
  no head, there is no map to adopt. A node then offers each group that the restored map does not give it to the owner, and deletes
  only what the owner confirms, as after any release. Placement no longer steers by the nodes' lists of such groups.

The transport keeps the versions of releases 0.6 to 0.8. Without them a process would fail in its handshake instead of learning the
level, and the gate could not hear an older process.

The tests that need a catalog below level 9 run release 0.9.0 on the recorded clusters of 0.6.0 and 0.8.0.

## Causes and duplicates

A node could test its advertised address by connecting to itself, but that fails behind a NAT without hairpinning and
passes behind a firewall. Gateways know the answer, so they report the nodes that are up and do not answer.
An expired process cannot connect to say so, so it stores its expiry in advance.

The original of a duplicated node stayed down because the leader ignored its replaced stream without closing it. A restart
and a duplicate both change the boot ID; only a duplicate makes the earlier ID return.
