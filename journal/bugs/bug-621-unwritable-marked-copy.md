# Bug 621: a readable copy on an unwritable sector counted as missing

**Found by** a model tester. With two operators down, a third's records gave read errors, and were then readable but unwritable. All 40 objects were
readable, and `status --unrecoverable` listed 35 of them until the operators returned.

**Cause.** Only a rewrite in place or a repair cleared a damage mark.

**Fix.** After a media error in the rewrite, the node appends the verified record. The old one is erased only once the copy is durable.
A full disk is the open part of [bug 440](bug-440-intact-copies-stay-unrecoverable.md).

**Tests.** `write_error_in_a_rewrite_moves_the_record_and_does_not_fail_the_disk` and `readable_copy_on_an_unwritable_sector_is_not_unrecoverable`
fail without the fix. `failed_rewrite_and_failed_copy_keep_a_damage_mark_until_a_repair` covers a copy that fails too.

**Cost.** The record on the bad sector keeps its space, as after a repair.
