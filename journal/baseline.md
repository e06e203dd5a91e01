# The baseline

The first complete version is commit `fc548aabecd132bcc600143090f85662219bf9e5`, tagged `baseline`.

## Zen 3, alternated with MinIO

`measure.py SYSTEM BINARY throughput rebuild loaded-rebuild pause` with its defaults: 400 objects of 60 MB
on tmpfs, 2 nodes per operator, 4 gateways. An otherwise idle VM with 32 vCPUs of an AMD EPYC of family 25
(Zen 3, no AVX-512). MinIO is RELEASE.2025-01-20T14-49-07Z, 4+2, without TLS. Three runs each, in turn;
`pause` ran in the first only. No request failed.

| | Baseline | MinIO |
|---|---|---|
| PUT, GB/s | 3.42, 3.54, 3.69 | 2.22, 4.06, 4.14 |
| CPU-s per GB written | 7.94, 7.69, 7.49 | 13.7, 6.70, 6.90 |
| GET, GB/s | 7.03, 7.24, 7.19 | 9.45, 9.56, 9.51 |
| CPU-s per GB read | 3.48, 3.41, 3.47 | 2.46, 2.31, 2.44 |
| Rebuild without load, GB/s | 2.11, 2.29, 2.31 | 1.18, 1.23, 1.33 |
| Rebuild under load, GB/s | 0.19, 0.21, 0.21 | 0.40, 0.35, 0.48 |
| Read p99 during it, ms | 6,960, 513, 579 | 328, 178, 232 |
| Read p99 with an operator paused, ms | 271 | 40,930 |

On this processor the baseline **lost** to MinIO under load: the foreground alone nearly filled the machine,
so repair ran at little more than its floor. The first run also waited 99 s in total for the host's CPUs. In
all six runs the load ended before the rebuild did.

## A wrong figure from the measuring script

`measure.py` reported 7.4 to 8.4 CPU-s per restored GB for the baseline. The true figure on that machine is
12.6. The script's first reading includes the killed operator's processes, which are still zombies, and its
second does not, so their whole lifetime's CPU time is subtracted. We once saw -5.9. Figures for CPU per
restored GB in this journal count live processes only, as `coravel bench rebuild` does.
