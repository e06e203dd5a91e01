# Bug 551: a key forgot signed dates, so a queued request undid a newer write

**Found by** a model that read the fix of [bug 452](bug-452-tags-replace-signed-date.md). A queued DELETE succeeded after its client and then
another had changed the tags. A queued PUT succeeded after its client's DELETE and the recreation of the bucket.

**Cause.** A row had room for two clients' dates, and delete markers were stored under the bucket's number, which a recreation changes.

**Fix.** From feature level 5 the row holds the last client's date. Another client's change moves that date to a marker of its own, unless it
is 30 minutes older. A recreated bucket inherits the deleted one's markers, and with them each key's last modification time.

**Tests.** `test_refusal_outlasts_the_tags_of_another_client` and `test_refusal_outlasts_the_deletion_of_the_bucket` fail without the fix.
`date_of_each_signer_outlasts_the_changes_of_other_signers` and `dates_outlast_the_deletion_of_their_bucket` check the state machine.

**Cost.** A change of a key that another client has changed in the last 30 minutes adds a marker and its queue entry for `tombstone_retention`.
A retention below 30 minutes shortens the protection.
