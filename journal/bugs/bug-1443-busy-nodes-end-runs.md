# Bug 1443: refusals by busy nodes made the nodes slower

**Found by** a model, with `measure_overload.py`. Nodes with 20 ms syncs stored 650 PUTs a second for 400 clients, and 278 at five times that load.

**Cause.** Each retry ended its gateway's [run of segments in one group](../hard-disks.md). A node syncs each group's file separately, so every refusal added
syncs, which caused more refusals. From reading, a fast node also filled its memory before its queue was old, and then refused without the shared priority.

**Fix.** For 5 s after a segment has been refused twice, only a third refusal ends the run. An upload that has to wait needs spare memory in proportion to its lack of priority.
Goodput rose from 43% of the peak to 76%. [The rest](../overload.md#what-remains) needs a signal that precedes the refusals.

**Tests.** `busy_nodes_end_a_run_unless_all_groups_are_busy`, `young_queue_that_fills_the_memory_refuses_by_priority` and
`busy_nodes_lower_the_limits_of_requests_and_of_transfers`.
