# Bug 1492: an abandoned PUT undid an upload that ended seconds later

**Found by** a model tester, in 6132176a, which no release has. An upload sent its header. A PUT of its key then reached a paused gateway through a proxy, and its client disconnected.
The upload's body followed, and was acknowledged. The resumed gateway replaced it, in six runs of six.

**Cause.** To let [delayed writes follow each other](../write-order.md#delayed-writes-that-follow-each-other), that commit dated a write by its header plus the waits that its client caused.
Time in a queue or under backpressure did not count, so an upload whose client was faster than its gateway had no protection for its whole duration.

**Fix.** The commit is reverted, because a refusal is better than a lost write. A saturated gateway again refuses concurrent PUTs of one key.
An untried design lets a write follow another only if one stall of one gateway delayed both.

**Test.** `test_stalled_put_undoes_no_upload_that_its_gateway_has_slowed`.
