# Bug 1380: without a lease, intact segments counted as lost

**Found by** a model tester (`operations/restore_logs_false_data_loss`). After a restore beside restarted nodes, the event log had
"LOST: segments without four reachable projections". Meanwhile the JSON status and the metric counted them as unreadable.

**Cause.** A node that starts without a lease cannot report, and the monitor took that for an outage. The server edited the
finished status, which left some counts and the monitor's own record of the loss.

**Fix.** The monitor knows of the missing lease. A node that answers on its stream of heads runs, and its projections are
unknown. See [the monitor's timers](../monitor-timers.md).

**Test.** `nodes_that_await_the_lease_are_not_lost`.
