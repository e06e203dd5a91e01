# Release 0.10.0 against 0.9.0 and 0.6.0

## Against release 0.9.0

Release 0.9.0 (`f78d5251`), commit 5203f1a3 and MinIO alternated three times. [The manual](../docs/reference/performance.md) has the method and MinIO's runs. The series ran once, and no request failed.

| tmpfs, 60 MB objects | 5203f1a3 | 0.9.0 |
|---|---|---|
| Rebuild under load, GB/s | 1.31, 1.02, 0.62 | 0.66, 1.01, 0.58 |
| A second one. It also restores the first load's uploads, which are not counted | 0.65, 0.64, 0.49 | 0.58, 0.68, 0.46 |
| Read p50; p99 of all six, ms | 80; 142, of 3,262 reads | 89; 168, of 3,697 |
| Read p99 of the first; of the second, ms | 101, 112, 155; 136, 132, 144 | 142, 112, 162; 133, 137, 199 |
| Rebuild without load, GB/s | 3.82, 3.67, 3.50 | 3.16, 3.07, 3.03 |
| GET; PUT, GB/s | 11.74, 10.48, 10.26; 4.66, 4.06, 3.91 | 10.50, 10.89, 9.95; 4.00, 4.23, 3.88 |
| Steal time, CPU-s | 1, 3, 18 | 14, 3, 21 |
| 0.3 MB PUT per second | 3,953, 3,863, 3,782 | 3,418, 2,181 (71 s of steal time), 3,611 |
| 0.3 MB GET per second | 10,398, 9,999, 9,755 | 10,280, 8,777, 10,555 |

| One disk | 5203f1a3 | 0.9.0 |
|---|---|---|
| Cold, an eighth of the load: rebuild, GB/s | 0.22, 0.46, 0.48 | 0.57, 0.44, 0.24 |
| Read p99, ms | 225, 137, 179 | 552, 166, 340 |
| The disk's writes meanwhile, MB/s | 365, 671, 634 | 707, 638, 383 |
| Warm, a quarter of the load: rebuild, GB/s | 0.11, 0.39, 0.42 | 0.49, 0.41, failed |
| Read p99, ms | 535, 192, 209 | 150, 147, failed |
| The disk's writes meanwhile, MB/s | 467, 762, 756 | 789, 771, failed |

The failed run ended when `status` found no leader. Writes below 470 MB/s mark [the host's slow state](saturated-disks.md).

**Only the rebuild without load and the small PUTs are faster beyond the runs' ranges.** The loaded rebuild is not: in the two pairs with equal steal time its rates are within 7%.
The read median is shorter in every pair. On the disk the rates follow the host's state. With a quarter of the load, **the read p99 was longer than 0.9.0's in both comparable runs**, of under 230 reads each. The cause is unknown.

## Against release 0.6.0

Release 0.6.0 (`754f2203`), release 0.10.0 (`a7e351bf`) and MinIO alternated three times on one VM with 32 Zen 3 vCPUs, on tmpfs. The method was the manual's, with 30 s of load.
The series ran once, and every run is listed in order. A ratio compares medians. The host was busy during the first runs. Release 0.9.0 did not run.

### 60 MB objects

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

### 0.3 MB objects

| | 0.10.0 | 0.6.0 | Ratio |
|---|---|---|---|
| PUT per second | 3,813, 3,916, 4,171 | 2,927, 3,385, 3,450 | 1.16 |
| GET per second | 9,992, 10,600, 10,770 | 7,738, 8,929, 9,444 | 1.19 |
| CPU-s per GB written | 18.2, 18.7, 17.8 | 23.2, 21.7, 22.1 | 0.82 |
| CPU-s per GB read | 6.82, 6.77, 6.70 | 8.73, 8.33, 8.25 | 0.81 |
| Steal time in the whole run, CPU-s | 7, 1, 1 | 31, 1, 1 | |

No request of either release failed with these objects.

### MinIO in those runs

| | Runs |
|---|---|
| Rebuild under load, GB/s | 0.56, 0.60, 0.71 |
| Read p50 during it, ms | 137, 128, 119 |
| Read p99 during it, ms | 256, 219, 223 |
| Upload p99 over the load's 30 s, ms | 402, 340, 321 |
| Rebuild without load, GB/s | 1.16, 1.25, 1.34 |
| GET, GB/s | 9.58, 9.82, 10.66 |
| PUT, GB/s | 4.29, 4.32, 4.61 |
| CPU-s per GB restored | 7.78, 7.29, 7.14 |
| CPU-s per GB read | 2.18, 2.27, 2.12 |
| CPU-s per GB written | 6.08, 6.38, 6.01 |
| Steal time in the whole run, CPU-s | 38, 5, 1 |
| 0.3 MB: PUT per second | 2,398, 2,704, 2,749 |
| 0.3 MB: GET per second | 2,875, 4,041, 4,188 |
| 0.3 MB: CPU-s per GB written | 32.6, 31.0, 30.7 |
| 0.3 MB: CPU-s per GB read | 28.9, 21.5, 21.0 |
| 0.3 MB: Failed PUTs | 3,000, 0, 0 |
| 0.3 MB: Failed GETs | about 12,430, 0, 0 |
| 0.3 MB: Steal time in the whole run, CPU-s | 4, 0, 0 |
