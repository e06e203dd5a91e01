# Bug 117: loads that allowed no failed request accept a 503 for one write in 100

**Found by** a model that compared the tests with their history (0605f49).

**Cause.** A write that is stalled for 100 ms gets 503 if its key has changed since the last position that its gateway knew by then. There are three cases:

| The other write | In doubt? | State |
|---|---|---|
| Committed during the stall | Yes: it may be the client's retry | The refusal is right |
| Is conditional or changes tags, and overtook a timely write | No | Fixed: bugs [206](bug-206-plain-put-conflict.md) and [7](bug-007-tags-and-parts.md) |
| Was acknowledged before the stall, through another gateway | No | Open |

**Open.** In the third case the gateway's last position is merely old, up to 10 s on an idle gateway. Each replica could keep the times at
which it applied each index, and return with `GetPosition` the position of a given time ago. That needs no log entry, and survives an election.
There was no time to build it.

**The tests are unchanged.** Their writers share a few keys, so any stall of 100 ms on a busy machine produces the first case. A test that allowed
no refusal would fail by chance, also after that fix.

**Expected failure:** `late_position_refuses_overwrite`. Two of its three overwrites got 503, and none in the control.
