# Bug 1560: an overloaded leader handed over, although its disk was fast

**Found by** a model, as an election in `measure_overload.py` with hot keys. It recurred in three of nine runs, each time with the stall detector's warning.

**Cause.** The thread that applies entries shares the leader's CPUs with those that serve gateways. In traced runs, an entry of 776 commands took 58 ms of CPU time, and waited 751 ms for it.
Followers serve no writes, so they were ahead, and after 1 s the detector took the leader's disk for stalled. The load then followed the successor.

**Fix.** A check does not count while a thread that applies or flushes is runnable, by `/proc/self/task`. Nine runs then had no election, with the shorter queues of [the same change](../overload.md) too.
Counting applied commands or CPU time instead would hide a disk whose every read takes 100 ms.

**Tests.** `leader_whose_state_machine_waits_for_a_cpu_does_not_hand_over` and `only_a_writer_that_is_not_blocked_is_runnable`.

**Cost.** A leader that another program deprives of CPU time stays, as long as its heartbeats arrive.
