# A strict and parallel CI

## Problem

`.ci/run` took 27 minutes on 32 cores, because every stage was serial: four old releases, the release build, Clippy, the
test build, 57 test executables that each awaited their slowest test, `tests/s3` in one process, and the cases of `tests/bugs`.

It also had three holes:

| Hole | Effect |
|---|---|
| `scripts/test-known-issues` accepted the exit status of its timeout | A hung stage passed |
| A case that crashed or timed out was a skip, even a regression case | Bug 1012 hid that way |
| The cases used fixed ports from 1100 | Two runs on one machine collided |

## Choice

- **Only a named missing capability skips a case** (exit status 77). Any other set-up failure fails, in a known issue too:
  an expected failure that no longer reaches its bug checks nothing. Cases must pass unless they are listed as known issues,
  so a new one cannot be an expected failure by omission. The first strict run found a regression case whose set-up
  timed out under load.
- **`dev up` claims the cases' ports.** A case that needs another port binds an ephemeral one without listening, and keeps
  that socket open. A second implementation of the claims in Python would have had to follow the first.
- **The builds run concurrently.** Clippy has its own target directory, because Cargo locks a directory per profile.
  No test runs beside a build or a linter.
- **cargo-nextest schedules across executables.** The limit on clusters was a semaphore per process, which a process per test
  defeats. `threads-required` replaces it with the same four cores per cluster. There are no retries: intermittent bug 1
  was a product bug.
- **`tests/s3` runs on four workers beside the cases.** Tests of one file share a worker, and each worker has its own clusters.
- **A lock serializes whole runs** of one user.

Merging the test executables was not tried: they are about a quarter of the compile time.

## Measurements

One run in a fresh clone on 32 idle cores, with release 0.6.0 already cached. Its build takes about 24 CPU-minutes more.

| Stage | Before, estimated | After |
|---|---|---|
| Builds and linters | 13 min | 221 s |
| Rust tests | 7 min | 384 s for 1,404 tests |
| `tests/s3` and the cases | 3 + 3 min | 157 s together |
| Total | 27 min, measured | 13 min 36 s |

## What failed

- A checkout on tmpfs fails `keyring_copy_on_its_own_file_system_*` and `frozen_archive_*`. Both need `target/tmp` on a disk,
  because the product does not count a copy on tmpfs as a backup.
- A `rustc` wrapper written for `dash` dropped `CARGO_BIN_EXE_coravel-simulation`, whose name has a hyphen.
- A second run, without root, failed `failed_disks_are_reported_*`: a running node created `head.1` while the test removed its
  directory. The test now pauses the nodes for the removal; its assertions are unchanged.

## Changed cases

A second model compared these with their earlier versions.

- `endless_scrub` fails after 30 s without progress, not after 60 s in total. Its counters are capped at one pass, so an
  endless scrub still fails, and it now also requires all damage to be counted.
- `retired_node_with_half_full_successor` keeps its verdict, that every object is readable within 30 s. The adopted map now
  achieves that, so the case no longer reaches the mark-out.
