# Lifecycle rules

A rule deletes data without a request, so a wrong decision has no client to notice it. An earlier implementation (be71e9e) had these faults, the
first three reproduced:

| Fault | Now |
|---|---|
| A rollback of the catalog revived a deleted rule, which expired an object | Rules from before a known loss are paused |
| A delayed PUT installed a rule that its client had deleted | Settings are ordered by tickets and signed dates |
| `<Filter>tmp/</Filter>` matched the whole bucket | The XML allowlist covers the document |
| The gateway read the rules' revision, and then sent an unconditional command | The command carries the revision |
| `NewerNoncurrentVersions` was not checked at the commit | The catalog counts them |
| A restored version kept its age | It gets a new date. A passed `Date` leaves it one day |
| Every gateway scanned every bucket from its start | One scans, with a stored cursor |

## Who evaluates the rules

| Option | Verdict |
|---|---|
| The catalog, from an index by date | No scan, but it would need the prefixes and tags in clear, and cannot match a prefix of sealed names. It could also delete a hospital's data by a rule that nobody has sealed |
| A gateway, with ordinary conditional deletions | A precondition covers one version, not the rules, the newer versions or the clock |
| **A gateway, with a command that carries each fact of its decision** | Chosen |

`Expire` has the rules' revision, and per entry the version, its role, the date from which the rule counted, the due date, the tags' revision if the
rule has tags, and the number of newer versions. The catalog skips an entry whose facts have changed, and gives the others to `delete_versions`,
so locks, ordering, usage and the grace period have no second path. The listing of versions carries the sealed tags and the lock, because one
lookup per old object would cost a thousand times the queries.

## Clocks

An entry is due when both the gateway's clock and the catalog's date clock say so. The catalog's monotonic time, which locks also use, was
rejected: a version does not store it, and outages would delay every expiry for good. Leases and the daily schedule use only the catalog's date.

## Pause

| Option | Verdict |
|---|---|
| Seven days after a restore (be71e9e) | A rule that was deleted in the lost interval resumes unnoticed |
| A flag and a command that confirms it | A second way to change rules, with its own ordering and right |
| **Rules are paused if their revision precedes the last loss** | Chosen. Putting them again confirms them, with any S3 client, and nothing is written per bucket at a restore |

A loss is a restore, or a rollback report of one of the hospital's gateways. A longer rollback stops the catalog until a restore. A report can arrive after the first scan, so the
catalog also refuses `Expire` while an open lease of the hospital has not been renewed since the last election. Waiting for expired leases too, as
the grace period does, was rejected: one crashed gateway would stop all expiry for at least a day without a visible cause. Instead, a change of the rules is
[acknowledged only once it is settled](lost-locks.md), so no rollback loses it unnoticed.

## One scanner

The lease and the cursors are one sealed setting of the hospital, replaced by compare-and-set. A setting per bucket would make the bucket's deletion
conflict with checkpoints. The cursor is the last finished key, so a successor counts a key's newer versions from its start. The lease only saves
work: two scanners send the same conditional entries.

At first that setting had about 150 bytes per bucket, and exceeded 1 MiB at 8,000 buckets. And each scan ran to its end.

| Option | Verdict |
|---|---|
| One cursor over the buckets, and the highest revision that was scanned | Constant size. But a bucket whose scan fails, or whose rules this gateway cannot open, is skipped for a day |
| **One date per revision of rules, and at most 64 cursors** | Chosen: at most 37 bytes per bucket, and under 1 MB with 10,000 |
| Alternate between all due buckets after each page | Many large sealed buckets would compete for the memory of their indexes |
| **Turns of 10 s for each changed bucket, and one for all daily scans** | Chosen |

A turn ended only between pages, so a listing that waited for an index stopped every rule, and a failed scan paused the scheduler for a minute (bug 1740). These options were judged on paper.

| Option | Verdict |
|---|---|
| Cancel the listing at the end of the turn | Each waiting bucket wastes a turn, and an unfinished one takes all turns of the daily scans |
| Cancel it after 1 s | A page that always needs longer, as on a slow link, is never read |
| Skip a bucket without an index | The background builds one index at a time, so a small sealed bucket would wait for a large one |
| **List in a task, and go on to the next bucket after 1 s** | Chosen. Several indexes can then be built at once. Each stores its buffer after 5 s or at 64 MiB, so their sum follows the rate of the scans |

The setting has a new name, because a gateway of 0.9.0 would take the new form for empty, ignore its lease and overwrite it. Both releases scan until the upgrade ends.
It is sealed under the active key, not the first: a cursor is a plain key, which a keyring from before a rotation must not open.

## `x-amz-expiration`

be71e9e let one request in five seconds read the rules, for up to 50 ms. Now a background query every 10 s keeps a copy of all the hospital's rules,
and a request costs one map lookup.

## The length of a day

Tests need days of seconds. `faketime` would have to move five replicas and the gateways together, past the 15 minutes that a signature allows.
`test_day_duration` changes one constant, as Ceph's `rgw_lc_debug_interval` does, and ceph/s3-tests needs it too.

At first a warning was its only guard. With `0s` on one gateway of two, a rule of 3,650 days deleted a new object within 10 s: any gateway may
scan, and the catalog checks the due date that the gateway has computed. The second guard, loopback catalog addresses, also passed a production
cluster behind tunnels. Now the root certificate must have the mark that only `coravel dev up` gives it, so no setting or address decides. Storing the day's length
with the rules was rejected, because the misconfigured gateway would still shorten the rules that are put through it.

## Conditional deletions

DeleteObjects takes one ticket for all keys before its lookups. The first version then committed the remaining keys under another scope, and waited
30 s for its own ticket. A reserved ticket now also serves a subset of its keys.
