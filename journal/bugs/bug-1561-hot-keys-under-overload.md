# Bug 1561: an overload of a few hot keys lost over half of the goodput

**Found by** a model, with `measure_overload.py --zipf-key-count 10000`: 28 to 58% of the peak, and refusals after 4 to 10 s.

**Cause.** A write waited up to seconds in its gateway's queue, and 0.4 s for its ticket. Its fence tolerates 0.2 s, so a later write of its key refused it after its upload and its log entry.

**Fix.** Both waits are shorter, and the order rule is unchanged. A queue that overflows a lowered limit starts its newest write, and refuses those that have waited 100 ms. While fences refuse writes,
a slow ticket lowers the limit. Goodput is 61 to 102%, which usually misses the goal of 90% ([overload](../overload.md#the-second-version)).

**Tests.** `congested_queue_that_has_overflowed_starts_no_old_request_and_keeps_the_server_busy` and `overflow_without_congestion_refuses_no_waiter_and_keeps_their_order`.

**Cost.** Under such an overload the median refusal takes 0.12 to 0.22 s instead of a few milliseconds. The writes that wait when it begins are refused, where most had succeeded late.

**Partly undone.** The signal of slow tickets caused [bug 1661](bug-1661-longer-route-counts-as-overload.md), and is removed. The figures above include it.
