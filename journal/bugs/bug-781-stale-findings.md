# Bug 781: repaired projections counted as missing for minutes

**Found by** a model tester. 250 GETs failed while two operators were down and a third had wrong bytes. The two returned, the third repaired everything,
and the two stopped again. Every GET succeeded, but 40 s later `status --unrecoverable` listed 122 objects.

**Cause.** A finding ends when a gateway verifies the projection, and a gateway rechecked only 16 every 5 s. Since the fix of
[bug 631](bug-631-isolated-target-with-wrong-bytes.md), failed GETs report up to 4,096.

**Fix.** Only rechecks that leave their fault open count toward the 16. A round runs in steps, so that new suspicions are not dropped during a long one.

**Limit.** Faults that stay open still delay those queued behind them, by 5 s per 16.

**Test.** `stale_findings` fails without the fix.

**Cost.** The same reads of class Maintenance run one after another, without the pauses.
