# The catalog's time

**Problem.** Model testers found nine bugs in the clocks of 0.9.0, five of which lost data. The date clock had been patched several times
([write order](write-order.md)), and three assumptions were behind all nine:

1. A reading that is missing is a slow one, and the present voters are all hosts.
2. A duration can be derived from the clock that it is meant to check.
3. Monotonic clocks differ by 0.1%. chrony slews by up to 8.3%.

## The clocks

| Clock | Source | Used for |
|---|---|---|
| The date clock | A monotonic clock, kept inside the range of the hosts' median | `Last-Modified` and `Date` |
| The catalog's time | The leader's monotonic clock, continued across elections | Tickets, grace periods, a retention's duration, maintenances |
| The gateway's clock | `Mutation::sent_unix_ms` | Only to delay the end of a retention or of an age |

## The date

Each round asks every host of the map. A reply is a range as wide as its round trip, and a missing one is unbounded. The median lies between
the latest time that a majority has reached and the earliest that a majority has not passed. With at most two wrong clocks that range contains
the real time, so a running clock moves only when it leaves the range.

| Option for a clock that has not started, while the range is wide | Result |
|---|---|
| The range's start, as in 0.9.0 | One slow clock of three dates every version |
| The largest set that agrees | Two wrong clocks that share a time server outvote one right one, and two against two is undecided |
| The last committed date | It is as old as the outage |
| Refuse writes | Two faults that the catalog should tolerate stop it |
| The gateway's clock, clamped to the range | A gateway's permitted 15 minutes become the catalog's error. Bug 23 was of that kind |
| **The reading nearest to the gateway's clock** | Chosen. A follower first takes the leader's date, so this is needed only after a restart of all |

Readings no longer outlive their round. An old one continued on the reader's own monotonic clock, so with two hosts down a slewing leader
was a majority by itself.

A read whose date an election has invalidated is repeated. The first version sent the date of the last mutation instead, which is safe, but was
hours old on an idle cluster. That remains the last resort.

## Irreversible ends

| Option for a lifecycle age | Result |
|---|---|
| Refuse a ticket whose date is far from the gateway's clock | A wrong clock stops all writes, and a smaller error still shortens the age |
| Count it on the catalog's time, which a version's ticket has | Every outage and every restore delays all expiries for good |
| Date the version by the later clock | Bug 23: a fast gateway postdates its key |
| **Store the gateway's date apart, if it is later** | Chosen. With synchronized clocks it precedes the leader's, and no row grows |

The catalog delays an expiry by the stored lead, so listings and the scan are unchanged. A retention's duration counts from the earlier of the
two clocks, and its date must have passed on both. A wrong clock can therefore make either end late, by its error.

A maintenance is stored on the catalog's time plus an offset. Below level 10 that is the hosts' median at the last election, which 0.9.0
understands. The first version took the leader's own clock, and kept its error after a correction. The finalization fixes the offset, so no row is converted, and a maintenance that is planned during it keeps its meaning.

## Elections

A follower extrapolated the leader's clock from the least delayed command of the whole branch. Under a leader that ran 8% slow for a minute,
it gained 5 s. It now only bounds the instant at which the last command was logged, from the distance to the one before, and a successor adds
the time since then. That needs one clock per branch: the leader had started a second one after `StartBranch`.

Discounting the election by 10% was rejected. It lowers the fences of all waiting requests, and leaves a fast leader's clock as wrong as before.

## Fences

The same slew breaks a fence without any election: it subtracts an age on the gateway's clock from a time on the leader's. At 8%, a stall of 10 s
raises it by 0.8 s.

| Option | Result |
|---|---|
| Add 10% to every age | After any wait of over 2 s, as for an election, a write conflicts with the one that its own client has just finished |
| `CLOCK_MONOTONIC_RAW`, which NTP does not slew | The arrival comes from the kernel's timestamps and from `Instant`, and neither the simulation nor libfaketime could test it |
| **Add the lead that the gateway measures between two tickets, up to 10%** | Chosen. It is zero for clocks of one speed |

The first version dated a sample at its request. After a partition, one stalled request's sample then hid the lead from all later ones, and a model
tester lost 7 of 24 writes. Samples are now dated at their receipt, which can only overstate the lead.

## What stays

- After a corrected forward step of a majority, dates stay ahead for twice the step. Stepping back would hide writes from a mirror that has read
  a `Date` meanwhile. `status` and `object restore` name the lead.
- A gateway that has not written since before an outage of the catalog cannot measure a lead that is smaller than the time which that outage lost.
- If the gateway and a majority of the catalog hosts share an error, nothing can reveal it to a lifecycle rule. A retention still lasts its duration.

## Tests

`date_clock/model.rs` runs five replicas through steps, slews, late and lost replies, restarts and elections, and compares each date and each
election with the true time.
