# One hospital's flood, and another's reads

**Goal.** Under one hospital's flood, another has no failure, and its GETs of 1 KiB have a p99 under 200 ms.

## What missed

**These are indications:** one run each on tmpfs, on a shared machine at a load average of 70 to 160. The leader had one CPU, so that a few gateways could saturate it.
The flood was closed-loop, without retries. The other hospital sent 50 GETs and 50 PUTs a second in an open loop, through its own gateway. None of them failed in any run.

| Flood, on the release build before these changes | Its rate a second | The other's GET: p50; p99, ms |
|---|---|---|
| None | | 4; 16 |
| PUTs of 1 KiB; of 4 MiB | 2,900; 132 | 19; 84 and 3; 16 |
| DELETEs; single delete markers | 1,900; 1,700 | 23; 77 and 26; 99 |
| HEADs; GETs of 4 MiB | 17,000; 282 | 2; 33 and 3; 119 |
| DeleteObjects of 1,000 keys | 10, 31 | 152; **242** and 51; 131 |
| The same, creating delete markers | 15 | 107; **258** |
| ListObjects of 1,000 keys | 1,400 | 18; 133 |
| ListObjectVersions | 760 | 87; **353** |

The leader's memory stayed under 1.1 GiB, with its page cache of 1 GiB, and a node's under 210 MiB.

## Listings

A party could run 48 queries on blocking threads, and the kernel shares a CPU by threads. So the threads of Raft and of the other hospital each got a fiftieth.
A hospital's scans now run on half as many threads as the replica has foreground threads, between 2 and 8. Its point queries keep 48, because they are on
those threads only while they wait for the disk.

| This change by itself, development builds | GET p50; p99 before, ms | After | Listings a second, before; after |
|---|---|---|---|
| ListObjectVersions | 133; 622 | 14; 41 | 380; 394 |
| ListObjects | 6; 127 | 5; 20 | 360; 399 |

**The cost:** one hospital's listings get at most half of a replica, and have fewer reads in flight on a cold disk. Slow ones are hedged to other replicas, as before.

## Long entries

A lookup waited until the leader had applied every committed entry. An entry of 1,000 delete markers took 65 ms, and two are in flight.

| Option | Result |
|---|---|
| Shorter entries | One DeleteObjects is atomic, and already fills an entry |
| Read at the applied index | Not linearizable: a follower can apply an entry, and show it, before the leader has |
| A read index for each hospital | A hospital that writes has a mutation in nearly every entry |
| **Skip the leader's own entries unless they name the key or its bucket** | Chosen (`pending_keys.rs`). Only mutations change what a lookup returns |

The leader checks its unapplied entries before the quorum's round. That round must confirm a commit of its own term, and its last applied entry must be of that term too.
So every skipped entry was in the list. An entry leaves the list only when it or a later one has been applied, never by a failure or a timeout.

| This change by itself, development builds | GET p50; p99 before, ms | After |
|---|---|---|
| DeleteObjects that create markers | 114; 233 | 7; 23 |

The other hospital's PUTs still wait for those entries, with a p99 of 330 ms. So do its listings, and lookups on a follower.

## After both changes

One run each of a development build, with six gateways. The other hospital's GET p99 was 74 ms under DELETEs, 116 under single markers, 49 and 19 under DeleteObjects without and with markers,
16 and 31 under the two listings, and 15 under HEADs.

**PUTs of 1 KiB missed in two runs of four:** 241, 233, 143 and 195 ms, and 136 and 251 before the changes. Six nodes and four followers shared two saturated CPUs there. With the
followers on a CPU of their own it was 57 and 39 ms, at twice the flood's rate. So the probable cause is the quorum's round, on followers that compete with nodes.

## Not built

**The wrong guess** was that point queries need a fair queue in the gateways' runtime. Six gateways could not saturate one CPU with them. By extrapolation, a hospital that
fills its request memory has 12,000 queries in flight, which are 0.5 s of one CPU and 65 ms of eight.
