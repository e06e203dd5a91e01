# Bug 336: a simulated slow disk outlasted its fault

**Found by** simulated seed 392, during the work on [bug 115](bug-115-simulation-confirms-disks.md). After a round with three slow replicas,
the administrator's command got no answer within 10 s.

**Cause.** The simulation schedules a request's completion when it is queued. The three disks still had up to 12.6 s of requests at
the slow rate when the fault ended, and their log writes waited behind those. The product was not at fault.

**Fix.** A round ends when the queues of its slow disks are empty. No fault, timeout or check changes.

**Test.** On the build that failed, seed 392 passes with this change alone.
