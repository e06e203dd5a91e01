# Abandoned writes that still undo newer ones

## In a proxy's own queue: no complete fix is possible in the gateway

Take two runs. In the first, a client sends A, a proxy holds it, the client leaves, B is acknowledged, and the proxy
forwards A. In the second, B is acknowledged, and then a client sends A, which the proxy forwards at once. Every
Coravel process receives the same bytes at the same times in both. P2 requires A to supersede B in the second run, so it
does in the first. Refusing A in both would refuse every overwrite.

The signed date does not separate the runs if the clients differ: the second one's clock may be slow by the time that A waited,
within the 15 minutes that signatures allow. It does for one client, which [bug 340](bugs/bug-340-queued-write.md) uses.

## Before `upgrade finalize`: partly fixed

Below level 3 the gateway now refuses two cases that it used to risk: a second attempt that could be acknowledged
without effect, and tags or a setting whose lookup was late. The cost is a 503 for those.

Two cases remain, because replicas of the old release must apply each command with the same outcome:

| Level | Case | Why the gateway does not refuse |
|---|---|---|
| Below 3 | A delayed write stores the old position at which it is checked, so a second stalled write can undo it | The command has one index for both. Every upload that waited 50 ms for admission or met an election would fail, also for a new key |
| Below 4 | An abandoned write discards newer tags, parts, uploads or settings | A gateway can pause after its last check, and the commands for uploads and buckets have no condition. One for tags exists, but would make every PUT conditional, so that concurrent PUTs fail |

Neither alternative was built. Both cases end with `upgrade finalize`.

## A lead that did not show: more refusals of delayed writes

At a load average above 400, `rolling_restart_of_every_process_fails_no_request` and
`nodes_are_added_and_drained_without_a_failed_request` each failed once with 503 "the request was delayed". In the
first, an empty PUT took 410 ms, just after the other gateway had written its key.

Three builds then ran side by side, twice for 100 s. Eight clients alternated between two gateways, while each gateway
and replica paused for up to 200 ms about twice a second. PUTs with that refusal:

| Build | One writer per key | Four writers on four keys |
|---|---|---|
| 0.3.0 | 35 of 4,702 | 177 of 4,389 |
| With the first ordering fixes (4e650b0) | 52 of 4,946 | 186 of 4,575 |
| With all of them (79edc9c) | 31 of 4,814 | 181 of 4,490 |

The current code refuses no more often than 0.3.0 here, so nothing was changed. The load of 400 was not reproduced.
