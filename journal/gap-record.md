# One record of gaps

## Problem

A node described what it lacks in seven partial ways: a watermark, 128 names, a hash of the set, the last lost commit, a lost range of
moving groups, and two samples of failed repairs. Its planner forgot failures beyond 4,096. The leader combined these under row budgets, and
reported what remained unknown as unrecoverable. About 30 bugs had this cause (27, 89, 351, 440, 632, 750, 780 and 902 among them), and five were open.

## The node's record

| Option | Result |
|---|---|
| One entry per missing segment | Exact and simplest. About 70 bytes each, so 110 MB for a wiped disk of 1.6 million segments (estimate). Not built |
| The `rangemap` crate | It clones a value when it splits a range and merges only equal values, so a range cannot carry its count and size. Not built |
| Ranges with a count, in a `BTreeMap` (chosen) | A wiped disk is one range per group, and the window of at most 14,336 single segments |

A range ends at the next live segment, so neighbours with one state merge. A listing replaces the ranges of the commits that it covers, which
also removes deleted segments. It must cover whole commits, because within one the index is ordered by lease numbers, which only the catalog knows.
A page that ends inside its first commit is continued. Doubling the page size would not suffice: a commit can have 131,072 segments, and a page 65,536.

The parked set stayed. The scheduler's demotion of failed segments needs their history, and it has its own tests under load.

## The leader's copy

| Option | Result |
|---|---|
| The leader requests pages of ranges when counts do not suffice | Needs connections from the leader to the nodes, a background task, and a rule for pages that a later loss has outdated. A revocation would wait for it. Not built |
| Reports carry edits of the ranges (chosen) | The report stream is ordered and ends with the leader's term, so the copy is as current as the watermarks. It costs up to 65,536 ranges of 72 bytes per node, also where counts suffice |

A group whose ranges exceed a limit is reported as listed up to the first omitted one. So a limit makes segments unverified, and never readable or unreadable.

Intersecting ranges needs no rows. Counting the segments inside an intersection does, so each status continues a scan of 16,384 rows, and keeps the
result until the group's evidence or contents change.

## Damaged stripes

The plan was to report which stripes are damaged, and to count intact blocks. That is the attempt which [bug 902](bugs/bug-902-pending-stripes-are-listed.md) undid, and no
set of stripes avoids [bug 1051](bugs/bug-1051-checksum-error-hides-wrong-bytes.md): the digest covers a whole projection, so nothing verifies the other
stripes of a damaged one. A damaged copy therefore never counts, and its segment is unverified until the repair decides.

## Measurements

One node of six was wiped and restarted, alternately with 0.6.0 and with this change, in one cluster of 0.6.0. Both were development builds, the data was on tmpfs,
and other work shared the 32 cores. The time runs from the start of the process to `full_redundancy`.

| Variant | Objects | Load average | Runs | 0.6.0: median (range) | Record: median (range) |
|---|---|---|---|---|---|
| Listing ahead every 50 ms | 60,000 of 16 kB | 17 to 19 | 5 | 0.81 s (0.80 to 0.85) | 0.98 s (0.93 to 1.18) |
| The same | 10,000 of 300 kB | 18 to 20 | 5 | 0.55 s (0.39 to 0.76) | 0.56 s (0.44 to 0.90) |
| Only after 50 ms with a full window | 60,000 of 16 kB | 62 to 83 | 8 | 4.5 s (3.6 to 6.1) | 4.9 s (2.8 to 6.8) |
| The same | 60,000 of 16 kB | 93 to 121 | 8 | 2.5 s (1.7 to 4.2) | 2.3 s (1.8 to 5.8) |

In the last row the node's median CPU time was 2.65 s and 3.05 s, and it listed 60,000 entries and 64,000 to 104,000. The slower the repairs, the more it lists twice.
Merging a page's gaps before their insertion changed little: at a load average of 160 to 190, the CPU times were 3.2 s and 3.6 s. No run of the final code had an idle machine.

`endless_scrub` had a limit of 60 s, which measured the machine: the scrub runs at background priority, and took 54 s to 186 s at load averages of 80 to 250.
It now fails after 30 s without a new maximum of verified bytes, damaged projections or failed repairs, each limited to one pass. In one concurrent run of release builds at a load average near 140,
0.6.0 stalled and failed, and this code exited after 66 s. In another run 0.6.0 passed, after 176 s, so one run does not always tell them apart. 0.4.0, which has [bug 780](bugs/bug-780-scrub-never-ends.md), failed its one run.

## Independent check

A second model compared the changed tests with those of 0.6.0. Each deleted test covered a deleted mechanism, and its scenario has a successor with exact counts.
Two now allow more: `counts_and_list_*` checks only the sum of unreadable and unverified segments, which `results_agree_with_a_model_of_the_disks` separates,
and `pending_repair_by_stripes` accepts a readable object that is listed as unverified. The reason for that ([Damaged stripes](#damaged-stripes)) holds, and the manual states it.

It also compared `status --unrecoverable` with a GET of every object, with two operators down. The sets were equal with 6,900 scattered gaps in 14,000 objects, after an election and a
node's restart, during two chained drains, and after a restore during a refill. A record that is zeroed on disk counts as present until it is read, as in 0.6.0.

## Wrong guesses

- Listing ahead every 50 ms was expected to be free. It lists a segment twice, and with small objects the listing is the bottleneck. It now waits until the window has been full for 50 ms.
- A pass over deferred gaps first waited only for the previous pass's retries. The test of [bug 780](bugs/bug-780-scrub-never-ends.md) showed that it must also wait for first attempts.
- A requested scrub first asked for a second attempt at every segment after its reads. With 8,000 irreparable projections per node at a load average of 160, the reads took 110 s,
  and 456 segments still awaited their first attempt 25 s later. It now waits for one attempt from the time at which it finds the damage.

## The resulting rules, as of 0.9.0

### On the node

For each group that it owns, or has owned and is not released from, the node keeps one exact **record of gaps**: every live segment that it has listed
is either stored durably or in a gap. A gap is a range of the group's index whose segments have one state, so a wiped disk is one gap per group.

| State of the copy | Meaning |
|---|---|
| Absent | The disk has no record |
| Suspect | The record has a damage mark or the wrong size, and has not been read since |
| Damaged | A read has confirmed the damage. Other stripes may be intact |
| Undurable | The digest is correct, but a full disk refuses the write that makes the record durable |

The node lists new commits once a second, and at once when its groups change. While it is behind, it lists 2,048 entries at a time, whether or not
repairs make progress. A listing with entries is requested from two catalog replicas, and a segment is live if either lists it. A previous owner lists only
the commits from before the move, and repairs nothing.

Only the segments that the scheduler holds are limited. The node fetches them from its gaps in index order, a few groups at a time with up to
256 entries of each, so that a batch finds consecutive segments. If an upload is still arriving, its repair first waits up to 5 s.

| Repair | Meaning | Limit |
|---|---|---|
| Due | Waiting in the record for its first attempt | None |
| Active | The scheduler has it | Twice `repair.max_in_flight`, or 4,096 if that is more, and one page of 2,048. Groups with exactly four reachable slots get two more pages, unless they have stalled |
| Parked | It failed, and is retried when a helper returns, the map changes or a backoff ends | Twice `repair.max_in_flight`, or 4,096 |
| Deferred | It failed while the parked set was full, and waits in the record. A group's next pass starts 1 to 10 s after the attempts of the previous one, at one page a second; or at full speed when a helper returns | None |

So irreparable segments do not stop the others. After a failed repair the node reads a suspect copy, and ends the repair if it is intact. It asks the catalog for the verdict
of a segment after its first failure, and about once a second for long-pending ones, and cancels the
repair of one that two replicas call deleted or overwritten. If they no longer know the segment, it lists the index again from there.

### On the leader

The leader derives status, hints and its own commands from nodes' reports. This state is not
replicated. Its durations are in configuration.md.

- A watermark counts only while its node is up with a working disk, and only with the current
  catalog incarnation, disk incarnation and epoch.
- `full_redundancy` needs, for every group with live segments, six watermarks that cover its last
  live commit, and no unresolved audit finding. It can be false for two seconds after any write.
- `redundancy_lag_seconds` dates the first live commit above a watermark, among the 128 groups with the
  lowest. A commit from before the leader's term is dated by its object's modification time.
- A new leader delays the status for up to 4 s, until the nodes have reported to it.
- `rebuilding` is true from a replacement until the operator's watermarks cover it. The end is
  recorded in the state machine, so a new leader does not report the rebuild again.
- `writable` needs one group with five healthy owners. An operator is `reachable` while any of its
  nodes is up.
- `pending_count` includes every live segment of a group whose owner has no current watermark.
- An audit finding lasts until a gateway verifies the projection, the segment is superseded or the
  group moves. It delays releases by that node. Each audit interval, gateways fetch their hospital's
  findings and verify them again. Findings are stored in the state machine before the gateway gets
  its reply, so they survive an election. `audit_failure_count` does not.

#### Readability

The leader has a copy of each node's record of gaps. Where the numbers of complete owners do not prove four projections, it
intersects the ranges of the group's owners and previous owners. `status`, `status --unrecoverable` and the check before a revocation use that one result.

A projection is **reachable** if its node is up with a working disk, and has listed the segment as stored or undurable. A segment that the node
has yet to list counts if the node acknowledged it, unless the node is behind and has restarted or lost a later projection since. An audit finding overrides the node's claim.

| Result | Condition |
|---|---|
| Readable | Four slots have a reachable projection, and no repair has failed because of a helper's reply |
| Unreadable | Too few slots have a copy for each stripe to have four blocks. Or fewer than four are reachable, every source has listed the segment, and a repair has failed because of a helper's reply |
| Unverified | Neither: a source has yet to list the segment, damaged copies await their repair by stripes, or a repair fails although four nodes claim intact copies |

A damaged copy never counts as reachable, whichever of its stripes have valid checksums. They can hold wrong bytes, and a gateway needs the key stripe.

- A revocation counts only durable projections on the remaining current owners, and is refused unless every segment is readable from those.
- One status reads up to 16,384 index rows to count the segments in intersecting gaps. The others count as unverified until a later status has reached them;
  the leader computes one every 2 s. `status --unrecoverable` examines every segment.
- The leader keeps at most 65,536 ranges per node. A group with invalid ranges counts as not listed.
- A node of release 0.6.0 names at most 128 missing segments, which count as suspect. Beyond them, it counts as not having listed anything above its watermark.

## Not done

- A node that falsely reports failed repairs makes its groups unverified, and blocks the revocation of other operators without `--force`. The status names it. Its claims do not count against its own revocation.
- A suspect copy on a previous owner is not read again. The owner's repair decides.
