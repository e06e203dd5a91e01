# A newcomer's review of the code, the manual and the test run

A model that wrote none of the code ran the whole suite, followed the manual, and read the code for
duplication, dead code and names. It read most of the command line, `deployment` and `devcluster`. It
covered the other crates with searches: repeated blocks, functions and constants of one name, public
items without a caller, and a list of every word in the source.

## The test run

| Finding | Result |
|---|---|
| A CLI test once lost a port to another cluster. Port claims were under `$TMPDIR`, and the demo's test sets its own `$TMPDIR`, so that cluster saw no other claim. Found by reading, not reproduced. | Claims are in `/tmp`, whatever `$TMPDIR` is. |
| The alert tests were skipped silently without `promtool`. Wrong guess: that conda-forge's `prometheus` has it. | CI unpacks Debian's package, and a skip prints a warning. |
| The first failing test binary hid all later ones. | Every binary and every stage runs. |
| `mypy`, `pytest-xdist` and `requests` were installed and never used. | Removed. |

The Rust suite then passed five runs on 18 to 20 shared cores or on two. A sixth, from a fresh clone at a load
average of 70 to 110, failed both tests of `stress::overwrites`. Their two clusters stalled in the same 13 s, and
one catalog logged a stalled state machine, so I attribute it to the shared disk. Requests got 503 and were retried.

| Test | Cause | Result |
|---|---|---|
| `repairs_do_not_bring_back_collected_segments` | Every node had 2,223 projections for 2,200 objects, and 23 PUTs had got 503. Their segments are kept until the lease closes, so the test was wrong. | It closes the lease before it counts. The count is still exact. |
| `superseded_and_current_projections_equal_their_own_version` | The repairs that it holds had finished early. My unconfirmed guess: during the elections, hints named live helpers as down, which exempts a segment from the ceiling. | **Open**, and unchanged. `scripts/test` now syncs the build's output first, which removes one source of stalls. |

## Following the manual

The Debian package was installed with `dpkg` in a private mount and network namespace. Each machine had its
own `/etc/coravel`, and every command ran as `coravel`. The units' `ExecStart` lines stood in for
`systemctl`, so the units have still never run under systemd. These procedures worked as written:
deployment of all three parties with HTTPS, key rotation, certificate renewal, the loss of a disk, an
operator, a replica's disk, a replica's host, the whole catalog and a gateway, and salvage. aws-cli read
a 30 MB object back along the way. A binary from `cargo install --locked --git` passed the demo outside the checkout.

| Finding | Result |
|---|---|
| A revoked gateway logged 130 to 250 warnings a second. Each was a TLS handshake with the catalog, so a limit on the log alone would have hidden the load. | It waits 10 s after the alert: 6 lines in 30 s at the gateway and 10 at the five replicas. With a delay of 0 the new test fails. Warnings about failed connections are also limited to one a second. |
| The same delay for an expired certificate | Not built: it would delay a process that has just been renewed. |
| An administrator's certificate cannot be revoked. `Identity::Admin` has no index, and revocations are part of the frozen format. | Not changed. The runbook states the exposure and the recovery. Restoring an earlier backup did undo a gateway's revocation. |
| 15 arguments had no text in `--help`, and `--allow-shared-hosts` was not in the manual. | Added. Every option that the manual names exists. |
| The node's and the gateway's settings stood in two tables each, with different defaults for `capacity_bytes` and `reserve_bytes`. | One table, in docs/reference/configuration.md. |

### Reformatted input

149 variants of the three example configurations, `admin.toml`, a keyring, a signing request and a
certificate bundle. Unlike the run in [adoption.md](adoption.md), this one compared the parsed values.
Every rejection named a line, a key or the cause. Two kinds of input were accepted and should not have been:

- An empty path meant the directory of the configuration file, so `data_dir = ""` was `/etc/coravel`.
- `advertised_address` took any text. By my reading, a node without a port there registered and became
  ready, and no peer could connect to it. `catalog replace-host --address` had no check either.

Both are now errors that name the key and the value.

## The code

No file has more than 520 lines, and no function more than about 90. The search for repeated blocks
listed 57 pairs, of which 51 share only their shape. The real duplicates were too short or too different
in form for it:

| Logic | Copies | Now |
|---|---|---|
| Atomic write of a private file | 3, of which one did not keep the owner | `private-file` |
| "Is this identity revoked in the map" | 3 | `ClusterMap::is_revoked` |
| The wall clock in milliseconds | 3 | `types` |
| Limits on key size, parts and deleted keys | 2 each | `types` |
| Waiting until a replica is active | 2 | `Replica::wait_until_active` |

One public function and one dependency were unused. `devcluster`'s startup module also held its waits,
and was split. About 25 names and 35 comments used a metaphor or lacked a noun.

Left as they are:

- `catalog` and `projection-store` keep their own durable writes. One streams a file, and the other
  encodes the new file's inode into its content.
- Five test suites have their own `wait_until`, and three their own `generate_content`. Sharing them
  needs another crate.
- Constructors (`open`, `load`, `start`) and methods whose receiver is the noun (`writer.commit`) keep one
  word, and short closures call their argument `it`.
