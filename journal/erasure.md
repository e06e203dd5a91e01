# Erasure

Retention law obliges a hospital to erase a patient's data, and to show that it has. A deletion gave neither: nodes delete a day
later, whenever they run, and nothing connected a deleted segment to its key.

be71e9e had an erasure, and a review reproduced three faults in it. It destroyed data at once on one gateway's word, without a
record. Its receipt was complete without asking a node once the grace period had ended. And it was complete after a restore,
while salvage still decoded a lost version.

## Finding what was deleted earlier

| Option | Result |
|---|---|
| Cover only what the command deletes | An application usually deletes first, and the receipt would omit exactly that data |
| The key in each entry of the grace queue (be71e9e) | Gone at the end of the grace period, when the receipt is due. Missed queued segments and parts |
| A hash of the key | No prefixes |
| Rows ordered by key | The expiry queue needs a second copy of the key, so a deletion would grow a full catalog |
| **Rows ordered by bucket and commit, written where a key loses segments** | One copy of the key instead of the object's two. A receipt reads three days of one bucket's deletions, because a sealed bucket must not reveal a prefix |

The price is two inserts per overwrite or deletion, and that a deleted key's name stays for three days.

The removal of a key's last version also stores the key in `KEY_PERIODS`. With both copies, that deletion freed 128 bytes of rows
whatever the key's length, against 2,260 at level 8 for a key of 1,000 bytes. Such a removal now refers to the period's row instead.

## No state

An erasure record with a cursor would need its own rules for crashes, restores and concurrent writes. Instead each run takes an
inventory, and the receipt is a function of that. A restored key then simply shows as present.

Versions go oldest first. Newest first, a crash would make an older scan current. For the same reason a key with any lock stays whole.

## Who must confirm

The map does not show who has a segment: a released owner keeps the segments in their grace period, and all of them while it is
down. So every node is asked, and filters by its own groups. At 1,000 nodes that is 2,000 small requests.

| Data that no row lists | Answer |
|---|---|
| Dead for over 2 days | A node confirms only if a sweep of all records started within 36 h, and left no dead one |
| Deleted before level 9 | Outstanding until the last such grace period ends; then one sweep of all records |
| Lost by a restore or a rollback | One sweep of all records lists the hospital's "unknown" segments, and the command reads their keys from their recovery records |

The first version only counted the unknown segments. That was honest, but every restore leaves some, so no receipt of that hospital could
ever be complete again. Letting the Trust discard all of them would destroy other patients' only copies. After a rollback the lost writes of an
open lease are "retained", not "unknown", so the number of such leases is part of the sweep's cause.

A sweep of all records for every receipt would be simpler, and takes two hours on a node with 40 million projections (calculated from its pacing).
Release 0.9.0 accepted any sweep of the last 36 h instead. But a periodic one omits old records, and also counted after a failed listing or deletion. So a node
that had missed a dead entry confirmed data that it still had. The price of the correction is one such sweep for the first receipt in 36 h.
The sweep's cause is compared for equality. A time or a commit index would not do, because both go back in a rollback.

A repair can hold a verified projection in memory while every disk is erased. Waiting for all repairs would stall behind a rebuild.
So the store discards appends of confirmed segments for an hour, at the one place that all appends pass.

## Immediate erasure

| Option | Result |
|---|---|
| The gateway decides (be71e9e) | Ransomware with a gateway's credentials destroys the originals |
| The Trust approves a hospital for a time | It can attach any data meanwhile |
| The Trust approves keys | The Trust learns which patient asked |
| **The Trust approves the hash of a list of deleted segments** | Exact, and nameless |

An approval only makes segments dead, 512 per command. Nodes delete through `delete_confirmed_dead`, as for any dead segment. The grace
queue is ordered by time, so its entries stay, and are skipped when they are due.

A recovery record has no lock, so a lost write may have had a legal hold. No request covers the lost writes of a bucket that has Object Lock
or is missing. The price is that their keys never get a complete receipt.

## Checks

A test in real time hardly notices a premature confirmation, because the node overwrites a deleted record by itself a second later. So the
simulation searches a copy of each disk, after a power loss, at the instant of the receipt. With the overwrite removed from the confirmation it fails at once.

Ten runs of the restore test found two races around an approval. The receipt called a lost write permanent while the catalog was about to
declare it dead. And if three nodes listed it before that commit and three after, it counted as undecodable, so the first three kept it.
The command now asks for the verdicts again after the nodes' listings. The first race failed five runs, and the second was inferred from them.

10,000 keys from a file took 8 s to delete, and 2.3 s from the approval to a complete receipt. That is one run of the development
build on a busy machine, with 12 nodes on tmpfs. The cost of the two inserts per deletion has not been measured.

## Three answers that were wrong or late

| Fault | Fix |
|---|---|
| `--receipt-only` completed for `patient1` while only lost writes were under `patient1/`. The search for a key under a name asked only the catalog | The receipt already reads every lost write's key, and now keeps those under a selected name |
| `kept_for_salvage` counted as pending for three days after any approved request of over 512 segments | The catalog reports whether a request still has chunks. The command then asks for the verdicts again, because the last chunk may end in between |
| `lease_before_rollback` lasted until each gateway rotated its lease: 5 minutes, or an hour if unused | A gateway asks for the coverage at each renewal, and rotates once per report. Refusing the renewal in the catalog would fail the running uploads |

The name that a deleted version leaves for 30 days stays: `object restore` needs it to report that a key is gone.
