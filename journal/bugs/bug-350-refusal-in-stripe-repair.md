# Bug 350: a repair by stripes took a refusal for a stall

**Found by** a model that read the code. It was not shown on a cluster.

**Cause.** `restore_by_stripes` returned every `Refused` as a transient fault. If the whole repair had lasted `stall_timeout`, the scheduler took
that for a stall, and did not count the segment as unrecoverable. A refusal also hid an earlier "busy", which would have been retried.

**Fix.** A refusal is transient only if that source's own batch lasted `stall_timeout`.

**Test.** `refusal_is_transient_only_if_it_is_a_stall` fails with the previous rule.
