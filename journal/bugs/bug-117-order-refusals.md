# Bug 117: loads that allowed no failed request accept a 503 for one write in 100

**Found by** a model that compared the tests with their history (0605f49).

**Cause.** A write that is stalled for 100 ms gets 503 if its key has changed since the last position that its gateway knew by then. There are three cases:

| The other write | In doubt? | State |
|---|---|---|
| Committed during the stall | Yes: it may be the client's retry | The refusal is right |
| Is conditional or changes tags, and overtook a timely write | No | Fixed: bugs [206](bug-206-plain-put-conflict.md) and [7](bug-007-tags-and-parts.md) |
| Was acknowledged before the stall, through another gateway | No | Fixed, unless within about 0.2 s before |

**Fix.** In the third case the gateway's last position was merely old, up to 10 s on an idle gateway. A gateway now reads the position whenever it has not
done so for 100 ms. No rule of the order changes: a busy gateway always knew such positions.

**Test.** `test_write_during_a_pause_of_the_catalog_supersedes_an_earlier_one_of_another_gateway` fails without the fix. The original script, in which two of
three overwrites got 503, passes.

**Cost.** An idle gateway sends up to ten more queries a second.

**The loads are unchanged.** Their writers share a few keys, so any stall of 100 ms on a busy machine produces the first case. A test that allowed
no refusal would fail by chance.
