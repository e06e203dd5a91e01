# Bug 109: requests fail and reads are slow during a rebuild at the full load

**Found by** a model tester, in a loaded rebuild. [Bug 110](bug-110-thousand-node-latency.md) is the read latency with 996 nodes.

**How it showed.** `coravel bench rebuild --dir /dev/shm --data-size 12000000000 --gateways 4 --read-rate 83.3 --write-rate 15
--rounds 1`, three alternating runs on an idle 32-core AMD EPYC virtual machine, with about 29 cores busy. All printed
failures were reads with `SlowDown`. A dash means that over 1% failed.

| | Rebuild, MB/s | Read p50, ms | Read p99, ms | Failed requests | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| 0.4.0 (e233155) | 93, 193, 194 | 274, 199, 198 | -, 360, 362 | 229, 0, 0 | 12, 1.5, 0.8 |
| 825fc3f | 165, 210, 182 | 245, 196, 233 | 3,001, 3,653, - | 27, 13, 20 | 6, 1, 2 |

**Cause.** A priority inversion on the kernel's `mmap_lock` in a gateway. When the CPUs saturate, more requests are in
progress and the buffer pools grow, with one `mmap` per buffer, from read and upload threads. Upload threads run at nice 10,
and the lock's queue waits until each of them is scheduled. Kernel stacks showed most of a gateway's read threads blocked in
`vm_mmap_pgoff` or in a page fault's `mmap_read_lock_killable`. Its read queue then aged, and it refused reads.

0.4.0 has the same call per buffer, and had reads of 3 to 4.8 s in an overloaded run. Since 0.5.0 threads share their free
buffers, so the pools hold fewer in reserve. That may have made the stall more frequent, but was not measured separately.

**Fix** (e177feb). The pools take their regions from mappings of 64 MiB, and still unmap each region separately. Disk
buffers with huge pages keep one mapping each.

The same command with `--data-size 2GB --gateways 2 --read-rate 46 --write-rate 7`, four alternating runs on 12 cores of a
busy machine, which this load saturates. The gateways' threads were sampled about every 60 ms through `/proc`. A sample is
stalled if at least 3 of a gateway's 12 read threads wait for the lock.

| | Stalled samples | Longest stall, s | Read p50, ms | Read p99, ms | Failed reads | Failed uploads |
|---|---|---|---|---|---|---|
| 825fc3f | 58, 101, 35, 66 | 0.95, 1.69, 0.22, 0.77 | 274, 917, 300, 449 | 1,637, -, 598, 2,671 | 0, 6, 0, 1 | 0, 0, 0, 0 |
| With the fix | 0, 0, 0, 0 | 0, 0, 0, 0 | 326, 343, 283, 330 | 1,546, 1,090, 613, 1,701 | 0, 0, 0, 0 | 2, 10, 0, 0 |

**Test.** `growing_pools_map_memory_once_for_many_buffers` allows 10 changes of the address space's size, and counts 300
without the fix.

**Cost.** Up to 64 MiB of untouched address space per process.

**Open.** On saturated CPUs the p99 still exceeds 200 ms, and uploads, which yield to reads, can get `SlowDown`. The
remaining latency was not traced. Three more alternating runs of the full load were inconclusive, because the machine waited
7 to 179 s for its host's CPUs: 713, 210 and 158 requests failed on 0.4.0, and 235, 378 and 29 with the fix.

Three runs of 78bf73f on a quiet host gave 0.16, 0.12 and 0.18 GB/s, with 187, 315 and 112 failed requests. The last printed failure of each was an upload with
`SlowDown`, and under 1% of the reads failed. The warm-ups had 585 failures and a p99 of 3.5 s on 0.4.0, and 230 and 0.8 s on 78bf73f.

**Expected failure:** `tests/bugs/test_rebuild_latency.py`, case `full_load`.
