# Bug 902: readable objects are listed as unrecoverable until their repair by stripes ends

**Found by** a model tester, with checksum errors in different stripes of three operators. Up to 20 of 24 objects were listed for seconds, without a warning.

**Cause:** a projection that is marked as damaged counts as absent.

**Failed attempt (af8e3ac, undone).** The command asked each node which stripes fail their checksums, and omitted an object if every stripe had four
others. The script then listed 0 objects instead of 19. But a model tester made it omit unreadable objects, which is worse:
[bug 1050](bug-1050-damaged-key-stripe-is-omitted.md) and [bug 1051](bug-1051-checksum-error-hides-wrong-bytes.md). Only a read or a repair shows that an object is readable.

**Fix.** With [the record of gaps](../gap-record.md), such an object is unverified until its repair ends. `pending_repair_by_stripes` tests that.
