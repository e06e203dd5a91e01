# A delayed first write into a new bucket got 503

**Found by:** a model: it failed the set-up of another script on a busy machine, and the refused submission lists it.

**Cause:** a backdated write was refused if its checked position preceded the bucket's creation.

**Fix:** from feature level 4 it is refused only if a bucket of that name was deleted, or created again, since that
position.

**Test:** `backdated_write_enters_a_newer_bucket_unless_that_name_was_deleted_meanwhile`.
