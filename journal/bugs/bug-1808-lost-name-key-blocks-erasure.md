# Bug 1808: a deleted bucket's lost name key blocks erasure in its successor

**Found by** a model tester. After the loss of a hospital key, `object erase` in a new bucket of the same name exits with 1 and deletes nothing.

**Cause.** The command opens the keys of every removal under that bucket name, and fails if one name key does not open.

**Not fixed, and no test.** It could skip those removals and keep the receipt incomplete. By the code, it ends when the predecessor's removals expire.
