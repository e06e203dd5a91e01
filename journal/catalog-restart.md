# The catalog's restart rule

## Problem

A replica must come back by itself with an empty or rolled-back directory, and it cannot tell an old
disk from a current one. With plain Raft, three restarted replicas of which one is rolled back elect
a leader that lacks a commit. `false_disk_confirmation_loses_a_commit` shows that on real replicas,
and the simulation finds it within three seeds.

## With an active quorum

The obvious design lets the restarted replica replicate at once and only withholds its vote. It is
wrong: the replica's acknowledgements count for a deposed leader that it has forgotten voting
against. So it refuses every Raft message until the leader has committed a fresh entry. That also
disposes of the leader's stale match index, which is below the fresh entry. openraft's
`allow_log_reversion` then only restarts the search for the match.

## Without an active quorum

Options, in the order considered. The first three were rejected on paper and never built.

1. **An election with a quorum of four.** It covers forgotten entries but not forgotten votes.
   Candidate C holds its own vote and R's forgotten one in term T+9. D wins T+1 with four votes. A
   then votes for C, while D commits with R and B: two leaders.
2. **Probe, then add a margin to the highest term.** No margin is enough. Pre-vote does not bound a
   candidate's term, since it can pass pre-votes and lose elections indefinitely.
3. **Epochs stored as votes.** A vote spreads through rejections, so one replica that received it
   can start an election in an epoch that no quorum knows, and a later recovery reuses the epoch.
4. **Epochs with a separate durable promise** (chosen). No vote is cast in an epoch until enough
   replicas have promised it. There is no coordinator: each replica raises the epoch at most once
   per start, and computes its own minimum log.

A single round of replies was the first version of option 4. It fails if two replicas roll back one
after the other during the round: each reply is from "the one old disk", at different times. Hence
two consecutive rounds with equal boot IDs, as in the crash vectors of diskless recovery protocols.

openraft has no call that raises a term. The replica grants a vote to a candidate that does not
exist (disk 0), marked as a leadership transfer so that the old leader's lease does not delay it.

## Cost

With two replicas dead, plain Raft survives the restart of a third. This rule waits, because that
case cannot be told from two dead and one rolled back. `catalog confirm-disk` is the way out.

## Simulation

A seeded simulation was chosen over stateright: a violation needs dozens of steps on five replicas.
I did not try an exhaustive search.

The first version passed 3,000 seeds and proved little. Its coverage assertion failed: 22,442
rollbacks, but 23 fresh entries and 3.5 commits per run, because probe rounds timed out before
their replies arrived. With deliveries interleaved between timer steps, 3,000 seeds gave 309,903
commits, 12,439 rollbacks, 5,667 fresh entries and 43,289 entries into an epoch.

| Weakening | First seed with a conflict |
|---|---|
| Plain Raft | 2 |
| No minimum log | 17 |
| An earlier commit instead of a fresh entry | 111; none in 20,000 until a fault moved one host between partitions while rolling it back |
| Two old disks | 130 |
| Voting while catching up | none in 20,000. With one old disk it is safe: any two other voters include a holder of the fresh entry |
| Promises reported but not enforced | none in 20,000. The window closes when the replicas enter the epoch. Only a unit test covers this part |

One run reported no recovery (seed 17 of the second version). The rule was not the cause: three
replicas were active, and the model, which has no pre-vote, let the two with shorter logs raise the
term faster than the third caught up. The recovery phase now lets each candidate try twice in a row.

A long run then found a real deadlock, at seed 62,061. A leader missed a change of epoch. The two
other active replicas ignored its messages, so it never saw a higher vote, and its longer log made
it refuse their elections; the fourth replica waited for this "active quorum". An active replica now
enters any later epoch in which a probe shows a vote. Letting the old leader's messages through to
be rejected by Raft would be simpler, but the check on the reply could then pass an acknowledgement
made after the promise. With the fix, and with every simulated replica probing, 400,000 seeds pass,
and the four weakenings that conflict do so at seeds 0, 19, 85 and 85.

The simulation has a fixed membership. The rule's handling of joint configurations has unit tests
only, and follows Raft's argument: the witnesses are counted in the configuration of their most
up-to-date log.

## The resulting rules, as of 0.9.0

### Empty directories and stalled disks

**With an empty directory**, it takes a new Raft ID and joins in the same way, as a learner. When it
has caught up, the leader replaces the host's old ID with it in one joint change. An empty directory
never starts a catalog. It awaits every host's probe, and joins only if exactly one Raft group has an active quorum. A
restored group that most hosts have not joined counts only while a majority of the hosts is empty or belongs to it, at most one has another
group's data, and none belongs to a catalog that has run since the restore.

**With another catalog's directory**, it takes no part. It exits, and changes nothing, if the directory belongs to
another root key. With the directory of another incarnation it stays in `probing`. If the file `replica` is damaged, the
state file identifies the catalog, and only that catalog refills the directory.

### Stalled witnesses

No replica votes in an epoch before step 3, so every epoch with a forgotten vote is known to a witness
with a current disk, and the new epoch is beyond it. An active replica that missed the change loses
its leader or its quorum, probes, and enters the epoch that it finds.

A replica with a stalled disk is no witness, so every process also reports from memory the last commit that it knows of, and the
last entry that may be committed. While the witnesses lack a reported entry, a restarted replica stays in `probing` and logs its
`required_index`. Bring back the replica that has it. If that one is lost, stop all the others, then start them: the catalog loses the entry.

A probing replica takes two appends, which truncate nothing and which it does not acknowledge, so no commit depends on its disk:

| When | It |
|---|---|
| Only a stalled follower has the reported entry | Copies the entries after its own last one from that follower's memory, which holds 16 MiB. If no log ends there, or all have a later vote, killing the follower ends the wait, and loses nothing unless two disks are old |
| The leader commits no fresh entry within 5 s | Applies its own log up to the leader's last applied entry, so that its state hash can confirm a snapshot for other voters |

### An image from before a refill

So if all replicas restart, with one dead and one on an image from before its refill, the catalog waits for the fifth or for `confirm-disk`.
No rule can avoid that. The dead host, the refilled disk and one other replica may have committed one more entry before that replica was
rolled back, and the four running disks are then the same as without that entry.

### Checks

`crates/catalog/raft/src/restart` has no I/O. A seeded simulation runs it on a model of Raft, with lost,
delayed and reordered messages, one-way partitions, crashes and rollbacks. It checks that all
replicas apply one sequence, and that any four recover. It must find a conflict with plain Raft,
with two old disks, without the minimum log and without the fresh entry. Its membership is fixed;
tests of five replicas on real sockets cover wipes and replacements.

A second scenario starts the replicas in all 120 orders with up to two wrong states, and restarts one. It checks
that no wrong state is served or copied, that no right one is outvoted, and that all five recover.

```sh
cargo test -p coravel-catalog -p coravel-catalog-raft
CORAVEL_SEED_COUNT=200000 cargo test --release -p coravel-catalog-raft simulation
```

## Bootstrap and restore

`catalog init` writes the same first entry on every host, and the first start is an ordinary
restart of all replicas. Running it by mistake on one emptied host is one rollback. A restore runs
on one host and has a new Raft group ID, so two hosts can never restore different states into one
group, and a disk of the old group cannot win with its longer log.
