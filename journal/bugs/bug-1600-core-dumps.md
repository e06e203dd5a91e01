# Bug 1600: a piped core dump could write keys and plaintext to disk

**Found by** a model's review of assumptions.

**Cause.** The units set `LimitCORE=0`, which Linux does not apply when `kernel.core_pattern` is a pipe. A process that was started without systemd had no limit at all.

**Fix.** Every command sets its limit to 1 byte, at which Linux starts neither kind of dump. Under the units' hard limit of 0 it becomes non-dumpable instead.

| Option | Verdict |
|---|---|
| `coredump_filter = 0` | The dump keeps the registers, which hold round keys |
| Always non-dumpable | Closes `/proc/PID/cwd` and `fd` to the process's own user. `dev down` would miss a process that was started with a relative path |

**Cost.** No dump is available for debugging. Under the units, only root can attach a debugger or a profiler.

**Remains.** Since Linux 6.16 the pattern can name a socket, to which the limit does not apply. That affects only processes outside the units.

**Tests.** `test_abort_writes_no_core_dump`, `process_with_a_hard_core_limit_of_zero_becomes_non_dumpable`. No test changes the machine's pattern to a pipe.
