# Operations: deployment, development clusters and the command line

All figures are from one 32-core VM that was also compiling: its load average was between 55 and 140.
They show orders of magnitude. Cluster directories were on tmpfs unless stated.

## One deployment path

**Problem.** A development cluster that takes shortcuts leaves the production commands untested.

`coravel-deployment` holds the Trust's side (root key, records, enrolment, replacement), and both the
command line and `coravel-devcluster` call it. `dev up` enrols each operator and hospital through a
signing request. One test deploys a catalog and six operators with the production commands alone.

The catalog is not trusted to keep an operator to one slot, so `root/records.toml` does. A binding is
durable before its grant is signed. Because a grant is permanent, `operator replace` first asks for the
status: otherwise a mistyped command that the catalog refuses would still bind the new operator for
life. A restored older copy of the records could reuse an operator ID or grant a second slot, so both
commands also refuse when the catalog contradicts the records. Hospitals are not in the cluster map, so
an outdated copy can still reuse a hospital ID; the manual says to back up after every enrolment.

## Start time of a command

**Problem.** The rebuild benchmark polls `coravel status` during a rebuild of about one second. The
first version took at least 52 ms.

The guess was TLS handshakes and thread creation, and administration commands were written on a
single-threaded runtime for that reason. `perf` showed something else: nearly all samples were in
`jent_*`, AWS-LC's CPU jitter entropy source, which every process initializes at its first random byte.

| Build | `status --json`, 40 runs: fastest, median | Load average |
|---|---|---|
| Default AWS-LC | 52 ms, 84 ms | 63 |
| `AWS_LC_SYS_NO_JITTER_ENTROPY=1` | 9 ms, 13 ms | 95 |

With that option AWS-LC seeds from the kernel and mixes in RDRAND. The rest is 7 ms of CPU, of which
`coravel --version` alone takes 3.8 ms; no symbol has more than 2%. The option is in
`.cargo/config.toml`, so a build that does not read that file (`cargo install --git`) works but starts
each process about 45 ms later, unless the variable is exported.

## Ports

**Problem.** Thirty tests start clusters at once, and a port must stay a cluster's own while a test has
killed its process.

| Option | Verdict |
|---|---|
| Bind port 0 and record it | Not built. The port is in the ephemeral range, so an outgoing connection can take it during a restart. |
| Probe for free ports | Not built. Two clusters see the same port as free, at start and during a kill. |
| One loopback address per cluster | Not built. Certificates and clients' proxy settings expect 127.0.0.1. |
| Claim blocks of 32 ports with symbolic links to the cluster's directory | Chosen. A claim lapses with the directory, so a crash leaks nothing. |

Thirty concurrent `dev up` commands all succeeded, in 1.8 s together. Clusters with different values of
`TMPDIR` do not share claims; a random first block and the bind probe make a collision unlikely only.

## Finding and ending processes

A recorded PID can be stale in both directions: a test restarts a process by hand, or another program
reuses the PID. So `dev down` never reads it. It scans `/proc` for `ROLE --config FILE` with one of the
cluster's files, and identifies each process by PID and start time from then on. A zombie counts as
exited only when its other threads are gone, because they still hold its sockets and file locks.

Children get their own process group but stay in the caller's session: with scheduler autogroups, the
low priority of repair threads counts only within one session.

Destructors clean up after Ctrl-C but not after SIGKILL or an abort. `PR_SET_PDEATHSIG` was rejected,
since it fires when the spawning thread ends and removes no files. A temporary cluster has a watchdog
process that waits for the end of a pipe instead.

`dev down` can take 2 s: the catalog leader tries to hand over to replicas that are stopping too.

## Scale

| Cluster | Time until writable |
|---|---|
| 1 node per operator | 0.7 s; 0.5 s on a disk |
| Reopened after two operators were killed | 0.08 to 0.14 s |
| Reopened after all catalog replicas were killed | 0.4 to 1.0 s |
| 166 nodes per operator, 4 gateways, 16,384 groups | 8.2 s |

In the large cluster, idle and empty, a node used 0.11% of a core on average and at most 18 MB with four
threads, the busiest catalog replica used 43% of a core, and `status --json` took 20 ms. Each role gets
four threads per core and priority in total, with at least one per process. That factor is a guess and
has not been compared with others.

`bench rebuild --nodes-per-operator 166 --data-size 600MB --object-size 1MB --rounds 1 --read-rate 50
--write-rate 10` rebuilt an operator in 1.6 s with no failed request. Its reads were slow (median 370 ms,
p99 717 ms) at a load average above 80. New connections between a thousand processes are the suspected
cause; that was not profiled.

## Benchmark

- Content is windows of one 768 KiB random buffer at seeded offsets, so an upload copies nothing and a
  download costs one comparison from cache.
- The S3 client signs with `rusty-s3`, in the query string. The other signing modes are covered by the
  tests with real clients.
- A short rebuild at a low rate can have no read at all. Poisson arrivals are memoryless, so the
  generator aligns one with the moment of the loss. That adds one sample per round at the worst moment.
- CPU time is summed over live processes only. A harness that sums `/proc/PID/stat` over recorded PIDs
  gave -5.9 CPU-s per restored GB: the destroyed nodes were still zombies at the first reading, and init
  had reaped them by the second.
- The first run restored 171 MB/s with no errors at a load average of 55. Repair threads run at the lowest
  priority, so a rebuild rate measured on a busy machine says little about the code.
