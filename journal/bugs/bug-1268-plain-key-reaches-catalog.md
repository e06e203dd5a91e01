# Bug 1268: plain keys of a sealed bucket reached the catalog

**Found by** model testers, in three ways.

| When | Cause | Fix |
|---|---|---|
| A sealed bucket replaced a plain one during uploads. 15 to 28 keys were in the archive after 20 conversions | The leader logged plain keys for an absent bucket, whose creation could already be in the log | It refuses them first. A deletion keeps its ticket until it is applied, so a creation cannot be logged while the leader still sees the plain bucket |
| Just after `upgrade finalize` | A gateway with an outdated map took every bucket for plain | It always asks |
| After a restore of a backup that had the plain predecessor | Only the catalog knew the form | Gateways keep their 1,024 newest sealed buckets in the safety record, and refuse an older plain one |

A plain bucket counts as older only if both its date and its commit index are. The date alone would refuse a new bucket after a step of the clocks, and the index
alone after any restore. `NoSuchBucket` was the wrong refusal for the leader: a client takes it for a recorded outcome, also in the retry of a committed write.

**Tests.** `plain_key_of_an_absent_bucket_is_refused_before_it_is_logged`, `test_gateway_with_the_form_of_a_deleted_bucket_gets_no_plain_key_logged` and
`test_plain_predecessor_gets_no_key_after_a_catalog_restore`. The outdated map has only its tester's script.
