# Bug 82: one key's slow uploads refuse all of a hospital's PUTs

**Found by** a model tester, with `datapath/slow_uploads_exhaust_node_memory_share`.

**Cause.** A node permits a hospital 1,638 uploads, while a gateway lets one key open 2,621.

**Fix.** `PutProjection` has an optional field with the number of other uploads that the access key has open from this gateway to
this node. The node answers "busy" if that exceeds four times what is left of the hospital's share. A limit in the gateway alone
would not know the node's setting, nor the key's uploads through other gateways. A key's name or hash would let operators link
all of its uploads.

**Tests.** `one_access_key_leaves_some_of_its_hospitals_upload_permits_to_another` and
`test_slow_uploads_of_one_key_leave_node_memory_to_another` fail without the fix. The script passes.

**Cost.** One key on one gateway gets 1,310 uploads per node instead of 1,638. Its excess gets 503 `ServiceUnavailable`, as before.
An operator learns the count. The fix needs the new release on both ends; older nodes ignore the field.
