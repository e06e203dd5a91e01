# Release 0.10.0 against 0.6.0

Release 0.6.0 (`754f2203`), release 0.10.0 (`a7e351bf`) and MinIO alternated three times on one VM with 32 Zen 3 vCPUs, on tmpfs. [The manual](../docs/reference/performance.md) has the method and MinIO's runs.
The series ran once, and every run is listed in order. A ratio compares medians. The host was busy during the first runs. Release 0.9.0 did not run.

## 60 MB objects

| | 0.10.0 | 0.6.0 | Ratio |
|---|---|---|---|
| Rebuild under load, GB/s | 0.59, 1.10, 1.22 | 0.13, 0.21, 0.24 | 5.4 |
| Read p50 during it, ms | 95, 75, 73 | 457, 191, 186 | 0.39 |
| Read p99 during it, ms | 170, 109, 110 | 1,752, 396, 352 | 0.28 |
| Reads during it | 617, 318, 281 | 2,360, 1,796, 1,562 | |
| Upload p99 over the load's 30 s, ms | 879, 377, 347 | 26,130, 6,315, 3,263 | 0.06 |
| Failed requests under load | 0, 0, 0 | 172, 0, 0 | |
| Rebuild without load, GB/s | 3.07, 3.68, 3.98 | 1.88, 2.04, 2.05 | 1.81 |
| GET, GB/s | 9.20, 11.46, 12.30 | 6.87, 7.38, 7.99 | 1.55 |
| PUT, GB/s | 3.92, 4.47, 4.73 | 2.74, 2.94, 3.20 | 1.52 |
| CPU-s per GB restored | 6.66, 6.32, 6.04 | 12.81, 11.97, 12.24 | 0.52 |
| CPU-s per GB read | 2.14, 1.99, 1.87 | 3.53, 3.34, 3.13 | 0.59 |
| CPU-s per GB written | 5.97, 5.67, 5.57 | 8.82, 8.40, 8.45 | 0.67 |
| Steal time in the whole run, CPU-s | 108, 2, 1 | 176, 5, 1 | |

The first loaded rebuild of 0.6.0 outlasted its load, so that rate is overstated.

## 0.3 MB objects

| | 0.10.0 | 0.6.0 | Ratio |
|---|---|---|---|
| PUT per second | 3,813, 3,916, 4,171 | 2,927, 3,385, 3,450 | 1.16 |
| GET per second | 9,992, 10,600, 10,770 | 7,738, 8,929, 9,444 | 1.19 |
| CPU-s per GB written | 18.2, 18.7, 17.8 | 23.2, 21.7, 22.1 | 0.82 |
| CPU-s per GB read | 6.82, 6.77, 6.70 | 8.73, 8.33, 8.25 | 0.81 |
| Steal time in the whole run, CPU-s | 7, 1, 1 | 31, 1, 1 | |

No request of either release failed with these objects.
