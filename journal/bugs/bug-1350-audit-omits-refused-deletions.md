# Bug 1350: the audit log omitted refused entries of DeleteObjects

**Found by** a model tester. Entries with a failed condition were absent, and a denied request had only its first key.

**Cause.** The keys were recorded after the checks.

**Fix.** All entries are recorded once the body is parsed. `locked_indexes` lists every entry with an error, so a reader that subtracts it from `keys` stays correct.

**Tests.** `test_audit_record_has_every_key_of_a_refused_deletion`.
