# The monitor's timers, across elections and without a lease

## Problem

The monitor measured a node's downtime from its last report to the current leader. Model testers showed four results (bugs
1380, 1381 and 1384): with an election every 50 s a dead node was never marked out; time without a lease marked out a
running node; a restore logged a false loss of data; and an outage that ended the lease was not logged.

## Across elections

These options were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Date the downtime from the event log's open loss | A loss is logged after 60 s, so terms of 50 s still store nothing. The date is a wall clock's, and includes time without a quorum |
| Followers time the hints' down nodes | A rolling restart erases each follower's timers in turn |
| Store a start in the catalog's time | One command, but that time runs without a lease |
| **Store the elapsed time, and its part without a lease** | One command per 5 s while a timer runs. An election loses at most 5 s |

A timer is updated only until the event and the mark-out are due: 120 commands for a dead node with the defaults, and the same
number for a whole host. A new leader waits `report_timeout` before it acts on a stored timer, because the node may have
returned (bug 91). Below level 10 nothing is stored, and an election restarts the timers as before.

## Without a lease

A node that starts without a lease gets no map and sends no report, but it answers on its stream of heads. The monitor counts
it as running with unknown projections, until `report_timeout` after the lease's return. An open stream is not enough: that of a
paused node stays open for 60 s, which is when the lease ends, and would reset the timer of the outage.

So a real outage is still listed and logged. Only a catalog that has not fenced the nodes calls no segment unreadable, because
its map may precede moves that the restore has lost.

Events and timers are committed without a lease. They change no object and no map, and they follow the leader's branch, so they
cannot make the catalog appear to include a lost head.
