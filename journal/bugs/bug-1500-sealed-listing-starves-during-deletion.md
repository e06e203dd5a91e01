# Bug 1500: a recursive deletion starved the listings of a sealed bucket

**Found by** a model tester, who deleted 32,000 keys in order beside a listing with a delimiter, 30 ms from the catalog.

**Cause.** The index proposed only the first key of each common prefix, which was always the next to be deleted. The prefix stayed unconfirmed, and each repetition
proposed the next doomed key. A page of one key without a delimiter starved in the same way, because it proposed three keys.

**Fix.** Each repetition proposes eight times as many extra keys, and as many more keys of each common prefix, alternately from both ends. A prefix of which all indexed
keys were proposed and are gone is known to be absent, so the page continues after it. The first read is unchanged. A plan has at most 8,192 keys and 2 MiB, which
are also the bounds of the changes that one read can return.

**Tests.** `repeated_read_gives_an_item_while_the_first_keys_are_deleted` and `test_sealed_bucket_is_listed_during_a_recursive_deletion`.
