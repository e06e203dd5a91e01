# Bug 1562: the write limit overshot the capacity of slow nodes

**Found by** a model, with `measure_overload.py node --sync-delay-ms 20`: the first 5 s had two thirds of the peak, and successes took up to 10 s.

**Cause.** Tickets raised the limit before any node had answered. Only a segment's second refusal lowered it.

**Fix.** A write raises the limit once it has its ticket and is stored. A first refusal lowers it if a quarter of the cluster's nodes have refused within 1 s.
Goodput is 88 to 102%, against 82 to 99% ([overload](../overload.md#the-second-version)).

**Tests.** `idle_gateway_starts_more_writes_once_one_has_its_ticket_and_is_stored` and `few_busy_nodes_are_an_overload_only_of_a_small_cluster`.

**Cost.** A burst on an idle gateway needs about three rounds of the nodes' latency to reach 512 running writes, instead of four of the leader's.
