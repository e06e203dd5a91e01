# Versions, Object Lock and the restore of objects

One write key could destroy a study for good. An earlier implementation (be71e9e) had versions, on the estimated order that tickets
have replaced. Reproductions showed that in it a delayed request lifted a legal hold, a restored version satisfied the date conditions
of its successor, a listing refused a removed version as its marker, and one invalid ID failed a whole DeleteObjects.

## Rows

The current object stays in `OBJECTS`; other versions and delete markers are in `VERSIONS`. A bucket without versioning reads and
writes the rows that it did before, with the same bytes: the recorded logs of earlier levels replay to the same state hashes.

| Version ID | Cost | Verdict |
|---|---|---|
| The manifest's random ID, with an index to the position (be71e9e) | A second row per old version. A removed ID has no position, so a listing cannot continue from it | Rejected |
| The ticket alone | The manifest does not seal it, so a catalog could return another version. A restored catalog can reuse it | Rejected |
| **Ticket and random ID** | 48 characters. Only null and promoted versions need an index row | Chosen |

be71e9e sent the expected versioning state with each write and retried on a mismatch. Now the outcome of a mutation carries the new
version's name, so gateways cache no state, and `PutObject` and `DeleteObjects` are the same commands in every bucket. It also carries one
outcome per deletion, which replaces a lookup per entry and a second commit without the locked entries.

## Order

A write whose fence precedes the key's last change is refused, as without versioning. be71e9e inserted it below the latest version, which
needed a two-step model in the history checker. With tickets the model is a plain list.

Locks and the removal of noncurrent versions are ordered per version, not per key. With the key's stamp, removing an old version would
refuse a slow copy onto that key. A request that selects the latest or the null version is also checked against the key, because it may have been
meant for a predecessor.

## Clocks

A retention stores its date and its end on the catalog's time, and holds until both have passed. With the date alone, a forward step of three
replicas' clocks ends it. With the catalog's time alone, a date clock that is fast at the write shortens it. The cost is that outages of the
catalog extend a retention.

## Restore

| Option | Verdict |
|---|---|
| Copy the old version, as S3's tools do | Doubles the data, at the speed of uploads, when the cluster is fullest |
| Remove the newer versions | Irreversible, and impossible under a default retention |
| **Move the version to the top** | One small commit per key. Chosen |

be71e9e inferred the history from the remaining versions on two clocks, and hid a key whose old version had been removed. Each version now
stores the periods in which it was the latest, and the date of its key's first version. A time in no period is reported, unless it precedes that date.

That left two wrong answers. A key whose last version was removed had no row, so a restore omitted it, or hid its successor as a new key, and
exited with 0. And 16 pairs of a delete marker and its removal pushed a period out of its version's row.

| Option | Verdict |
|---|---|
| Require another right than write to remove a version | Breaks every program that follows the manual of 0.8.0, and S3's tools that empty a bucket. Lifecycle rules and administrators would still remove versions |
| One date per bucket: the last removal of a key | Names nothing, and one expiry would fail every later restore to an earlier time |
| A row per removed key, for ever | Names are patient data, and the table would never shrink |
| **A row for 30 days, and then the bucket's date** | Chosen. The periods that overflow a version's row go to the same table |

## Checks

`coravel-simulation seed N --versions` adds four clients that write, lock, remove and promote versions during the faults. It is a separate
option so that the existing seeds keep their load and their traces. The planted bug `bypassed-locks` shows that the checker sees a lifted lock.
