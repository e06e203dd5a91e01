# Arguments that no fix exists

Models that did not write these arguments tried to refute each by reading the code. The only experiment is that of the clock step.

## False reports of failed repairs block a revocation

**Argument.** The catalog receives the same reports from a lying target beside five intact slots as from an honest target beside two slots with undetected wrong bytes.
Only a read by the hospital can tell them apart, and `--force` is that decision.

**Result: it holds, with two corrections.**

- The wrong bytes must be in many different stripes. In one stripe, the object is lost already, and the refusal protects nothing. In a few, the repair succeeds.
  In many, the search is undecided, the object is readable, and revoking one of the three right slots loses it. A liar reports exactly that case.
- The check needs no key. Anyone who reads the four remaining projections can compare them with `digest_root`. But the catalog reads no projection, so this would be a new kind of audit.

| Attempt | Why it fails |
|---|---|
| Require a second node's report | Only a target sees a failed repair, and the honest case has one target |
| Trust the helpers' own verification | In the honest case, the two wrong slots report success too |
| Let the operator that is to be revoked rebuild its slot from the other four | It may be one of the two wrong ones, and report success |

`find_shortage` ignores the reports of a node that is covered by the revocation, down or in maintenance. So the administrator can also revoke the liar first, or put its host into maintenance.
For the same reason, the check misses the honest case while its target is down.

## A false `host` label keeps groups from another operator's host

**Argument.** Only the operator can certify its label, and the catalog receives the same labels from a liar as from two operators that share a machine, whose groups must be kept apart.

**Result: it holds.**

| Attempt | Why it fails |
|---|---|
| Compare labels only within an operator | Two operators on one machine would get two slots of a group |
| Compare addresses as well | One machine can have several, and machines behind one NAT share one |
| The first operator keeps a label | The liar can register first, and a true second operator would have to use a false label |
| Each operator declares with whom it shares a host, or the Trust certifies hosts | That would work, with new configuration and commands: a feature |

The damage is bounded. A registration takes no group from its present owner, except by a statement of stored groups after a restore. The other operator can choose a new label,
and `check_host_change` keeps a node from following it once they have a group in common.

## The nodes cannot restore many interleaved wrong stripes

**Argument** ([bug 1606](bugs/bug-1606-undecided-search-called-unrecoverable.md)). Any four of five slots determine a stripe, so only the stripe's tag or the digest of a whole projection identifies the wrong one.

**Result: it holds for deliberate errors, but not for accidental ones.**

Four blocks have at least 12 more bins than their grid has symbols, so not every four are the projections of a grid. An error in slot `h` is consistent with three right slots `j` only if it
is a multiple of the product of the three `x^h + x^j`. An operator can choose such an error, and the argument covers it. A flipped bit never is one, and random bytes almost never are.

So a remainder of a few bins per stripe would tell the target which subsets are consistent. It is linear, so helpers could sum it under masks as they do their terms, and it is zero for right data.
The target cannot derive it from what it receives, because the factors `x^t + x^j` of a term can cancel the divisor. It needs a new chain message, new masks and a review of what an
inconsistent subset reveals. That is no small change, and it was not built. It would help only with bytes that are wrong by accident, under valid checksums, at two operators, in the same segment.

The count of five choices per stripe is two if the wrong slots are known. The bound of 2^`n` is unaffected.

## A saturated gateway refuses large PUTs of one key

**Argument** ([overload](overload.md#large-puts-of-one-key)). Of two uploads that stall together, either may be an abandoned one whose body waits in a proxy, and the other may be sent later.
So one must be refused.

**Result: it holds,** for as long as a stall of the gateway must not let an abandoned write undo a later one. If both get 200, one of them remains. The gateway observes the same
whichever was abandoned, so in one of the two cases the abandoned one remains, and an acknowledged write is lost. That does not depend on how the gateway chooses.

| Attempt | Why it fails |
|---|---|
| Acknowledge the second without effect, only if both are unconditional and the bucket has no versioning | That is linearizable, and avoids bugs 22 and 500. But the first may be the abandoned one, and P2 says that a write supersedes those acknowledged before its last byte |
| Delay the first commit until both bodies have arrived | They are then concurrent, but one still remains |
| Let a write follow another that the same stall has delayed, as bug 1492 proposes | The two uploads of the argument are such a pair |
| Order them by their headers or signed dates | Bug 1492: the header of the later one can be first |
| Withhold `100 Continue` until the gateway can read without a stall | The body then waits in a buffering proxy unobserved, and many clients send no `Expect` |

The argument needs a proxy. On a direct connection the client's FIN follows its body, so the gateway sees the disconnect. A setting that declares the absence of proxies would end the refusals there. That is a feature.

## Closed leases keep their rows

**Argument** ([bug 105](bugs/bug-105-closed-leases.md)). With random IDs, any record that tells `n` closed leases from lost ones grows with `n`. With ordered IDs, a node would delete on the absence of a row, against I13.

**Result: the first half holds, and the second does not. A fix is left to try.** A stored range of closed leases is positive evidence, as a row is.

- The catalog assigns an ID: the random ID of its branch, and a sequence number. Every election and restore starts a branch, so a lost lease never shares an ID with a later one.
- One row per branch says that all its leases up to a number are closed without a possible loss. A lease keeps its own row only while it is open, a segment refers to it, or it may have lost commits.
- A segment of such a range without a row is dead, and one beyond it is unknown, as today. `RenewLease` refuses the range, so a delayed one reopens nothing.

The state then grows with elections and live data instead of time. It needs a new command, a count of each lease's rows, and a change to every scan of `LEASES`, and it is on the path that deletes data.
The rows cost about 10 MB per gateway and year. That is a reason to defer it, and no proof.

## A restore to a real time after a corrected clock step

**Argument** ([the catalog's time](catalog-time.md#what-stays), [bug 1209](bugs/bug-1209-restore-after-clock-step.md)). Dates cannot step back, because a mirror would miss writes. And a real time cannot be converted,
because the catalog does not know when its clocks were right.

**Result: it holds for the dates, and not for the restore. A fix is left to try.**

- A mirror that has read a `Date` asks only for later dates, so any write with an earlier one is hidden from it. A slower rate than half speed would shorten the lead to one step, and give more versions a shared date. It cannot remove it.
- The catalog does know the lead: after the correction it is the date clock minus the median, which `status` reports. It only does not store it.

**The wrong answer outlasts its warning.** `object restore` compares the two clocks when it runs, not at the time that it restores. In one run, all five clocks stepped forward by 150 s and back.
A key was then written twice, and the real time between the writes was noted. After 310 s, `--to` that time restored the version from before the step, with exit status 0, no warning, and no problem in `status`.

The fix: the leader logs each period in which the date clock led the median, with the lead. `--to` has two meanings within such a period, a listed date and a real time.
A time before the period's first date can only be a real one. For a later time the restore evaluates both meanings, and skips a key for which they differ, unless the key lists exactly that date.
It already refuses a time in a period of lost writes in a similar way. It needs a new command and table.

## Clients that select a version by time, after a restore

**Argument** ([two dates](version-dates.md#a-restored-version)). A client takes the first listed entry that is not after its time, so one entry answers one interval, and a restored version was current in two.

**Result: it holds for one entry per version. It does not show that no fix exists,** and its own table has a row that is right at all times. Two fixes are left to try:

| Fix | Cost |
|---|---|
| Restore by a copy, as S3's tools do | [Twice the data](versions.md#restore), at the speed of uploads |
| List each earlier period of a version as an entry with a derived ID, and date the version's own entry by its last period | A read resolves that ID to the version, and its deletion removes only the period. Listings and their markers change, and a sum of sizes counts the version twice |

The second shares no segments between rows, which was the objection to two IDs: the periods are stored already, and locks, erasure and lifecycle still see one version. An undone delete marker would keep its true date.
