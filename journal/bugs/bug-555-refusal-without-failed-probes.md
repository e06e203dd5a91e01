# Bug 555: a write was refused although no probe had failed

**Found by** a model. A healthy but overloaded cluster refused 8 writes with `TooFewOperators` and an empty reason.

**Cause** (by reading; the overload was not reproduced). `find_writable_group` probed the excluded owners of a group, and then decided from the shared table of
nodes alone. Concurrent transfers had meanwhile marked owners as failed, and those were not probed. An empty reason means that every probe succeeded.

**Fix.** If the table still has no group with five usable owners, the write uses the owners that were usable before the probes or have passed theirs. So a refusal
needs two failed probes. Each owner is still probed at most once, so the wait has the same bound.

**Test.** `owners_excluded_during_the_probes_cause_no_refusal` fails without the fix.

**Cost.** If an owner really fails during the probes, the write spends one of its four attempts on it before it is refused.
