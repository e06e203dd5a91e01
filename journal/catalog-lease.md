# The catalog's lease

## Problem

A restore or a rollback of two disks creates a catalog that lacks commits, possibly beside the old one. Up to 0.6.0, each
process looked for that by itself: replicas probed hosts and compared clocks, gateways polled nodes, nodes polled each other
and compared Raft terms. Each check had a topology that defeated it. An isolated old quorum kept its nodes and deleted data,
an abandoned restore served stale reads, and an intended one waited for a fast clock. No check made the catalog itself stop.

## Options

| Option | Cost | Result |
|---|---|---|
| More probes | None on requests | Each earlier probe left a case open |
| A synchronous witness log on the nodes | A round trip and an fsync for every write | Loses nothing. Not built |
| A lease from any one node per slot | Cheapest renewal | The fence would need every node of four slots |
| A majority of all nodes | Simple | One large operator would decide |
| A fence at every election | No state to inherit | Failover would wait for the nodes |
| **Signed heads in the background, and a lease from half of four slots** | One fsync per node and second while the catalog commits | Chosen. Unsettled commits can still be lost |

Only the last was built. Its cost on hard disks and at 1,000 nodes has not been measured.

## Decisions

- **Heads have their own stream.** A node reports only once it has a map, and a catalog without a lease sends none.
- **The round's number is not in the head.** An idle catalog repeats one head, which a node acknowledges without a write. The
  leader verifies no statement that it has just sent or seen from that node, so an idle cluster costs one signature per second.
- **A fence uses only the rosters of the catalog's own record.** A head that the history includes is at most as recent as that record. Any other head stops
  the catalog, and accepting its loss copies its rosters into the record. So the fence needs no loop over rosters.
- **Nodes report how long they have renewed nothing.** A fixed wait of 66 s would follow every restore, although the old catalog has
  usually been dead for longer. The leader takes the best fence quorum, so a liar can neither shorten nor prolong the wait.
- **The duration belongs to the epoch.** If each leader used its own setting, a follower could hold a 60 s lease while the
  highest head said 5 s. It changes only when the old lease is void or has been awaited.
- **Accepting a head is not `accept-loss INCARNATION`.** That command declares the lost writes salvaged, and salvage needs
  a catalog that serves. `--through` only lets it serve, and the gateways' reports of the loss stay.
- **A joint roster is never abandoned.** Replacing (A, B) with (A, C) looked safe, since both contain A. It is not across epochs: one catalog can
  fence (A, B) and move to C, while another has seen the later head (B) and fences only B. Instead the leader enters a joint roster only
  if the connected nodes are a quorum of the new one.
- **A fence starts only when a fence quorum is connected.** A promise ends the renewals at that node, so one node with a higher promise
  could otherwise cost a catalog its lease.

## The model

`lease/model.rs` runs the real tracker, deadline and node record. 4,000 seeds of 600 ticks with faults passed once; the suite runs 400.
The first failing seed of each weaker variant, from an earlier run of the same model:

| Variant | Seed | Violation |
|---|---|---|
| No fence after a restart | 1 | A settled head is lost silently |
| No check of the history | 1 | The same |
| A wiped disk counts | 76 | The same |
| No wait for the old lease | 2 | Two catalogs serve |
| Clocks drift by 40% | 6 | The same |
| A follower counts the remainder from the reply | 17 | The same |
| Nodes ignore promises | 67 | The same |
| The backup's rosters are fenced | 101 | The same |
| No joint rosters | 117 | The same |
| Two lying operators | 190 | The same |

It omits signatures, placement maps, a deposed leader that still runs, and catalogs whose lease is not enforced yet.

## What went wrong

- The mark "a head is lost" named only the revision of the epoch record. A restart that lowered the revision left a replica
  refusing requests (seed 109). It now names the restart epoch too.
- The map stream first needed a lease for every caller. `dev up` reads the map before it starts the nodes, so a stopped cluster could not start.
- The lease was first part of the readiness that `confirm-disk` reads. A quorum without a lease would then have looked like no quorum.
- A restore on three hosts served reads in 0.6.0 without committing anything. A fence must commit, so a confirmed restore now starts
  on three voters and accepts writes, each on two disks until a fourth host joins.
- The lease deletes less than planned for now: level 6 has no heads, so the earlier checks stay until its support ends.

## The resulting rules, as of 0.9.0

### Changes of the roster

A lease quorum and a fence quorum share two slots, and a node in each. One slot's operator may lie. The other's node either
reports the settled head or refuses the old catalog's next renewal. A catalog leaves a roster only after a lease quorum of
it has stored the joint head. So a fence of an old roster either prevents that change or finds a head that names the next roster.

**A backup without an epoch**, as of level 6, does not show whether heads exist. Its restored catalog refuses gateways until a fence quorum has
reported, and applies step 1 to the reports. A node of release 0.6.0 counts as one without a head. The check is not repeated once a gateway has opened an upload lease.

### Heads on nodes

The nodes grant the catalog its lease. Each keeps a stream to the leader, which needs neither
a cluster map nor a registration, and stores what the leader sends before it replies:

| Item | Rule | Writes |
|---|---|---|
| Promise | Only a higher epoch replaces it | Two fsyncs per fence |
| Head | Ignored if it is below the promise or the stored head | One fsync per second while the catalog commits, and none while it is idle |
| Placement map | Stored before the head that names its hash. From feature level 8 it is a list of parts that the node does not decode. The leader sends only the changes, and fetches the map to accept a loss | The whole map and two fsyncs, per change of an owner, host or operator |

The files are preallocated, so a node with a full disk still stores heads. Only a first map above 64 KiB,
or one that doubles in one change, needs free space. A node that cannot write them renews no lease, and `status` says so. It still serves reads.

A node leaves a leader that has had no lease for 5 to 10 s, and searches from another host, so that an old or abandoned catalog cannot
keep it from the current one. A catalog without a lease sends no cluster map. So nodes and gateways leave an incarnation only for one that has a lease.

## Independent check

A second model ran real clusters through full restarts in each order, pauses beyond the lease, elections, replacements, drains, full and read-only
disks, a rollback of two catalog disks, and a restore beside an old quorum. Each recovered by itself or by the command in `status`.

- **A backup taken after `accept-loss --unfenced` served without a fence**, because its record was not enforced. A record of another incarnation now
  always requires a lease. A backup without a record cannot be told from that of a cluster which never issued a head, so it has its own [gate](restore-gate.md).
- **File-level copies of three operators' directories stop the catalog**, where 0.6.0 served. A copy may lack a promise, so it must not count.
- `isolated_old_quorum` is stricter than before, and `unready_gateway_on_three_hosts` keeps its assertions.
- `image_before_refill` is a sound limit: the four running disks are the same with and without one more commit. Heads would bound that loss to unsettled commits, not prevent it.
- The simulation's `rollback` script shows that a first registration survives, and `rollback_report_after_the_grace_period_keeps_the_parts` that a registered
  gateway's parts are kept. No single test covers both steps.
- The unit test of an intended restore mocks the probe, so `restore_gains_replicas_beside_an_old_replica_with_later_commits` runs it on processes.
