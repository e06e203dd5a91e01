# Bug 1440: the first burst of many gateways still deposed the leader

**Found by** a model, in the first run of [bug 1291](bug-1291-catalog-collapse.md)'s load on its fix. With all replicas on one CPU, 64 gateways and
32,000 connections, goodput fell from 1,451 to 691 PUTs a second, with 7 leader changes and 2,900 responses with 500.

**Cause.** An idle gateway started 512 writes, so the leader had 32,000 before its first signal could arrive. A lowered limit grew with time,
fastest while the leader answered nothing.

**Fix.** The limit starts at 32, and only replies raise it ([overload](../overload.md)). The same load then had 1,723 PUTs a second, no leader change and no 500. A second run had 1,342, no 500, and [one handover](../overload.md#what-remains).

**Tests.** `limit_grows_with_replies_and_not_with_time`, `idle_gateway_starts_more_writes_once_one_has_its_ticket_and_is_stored` and
`slow_start_admits_as_many_requests_in_a_stall_as_the_whole_capacity`.
