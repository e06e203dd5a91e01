# Bug 1502: a keyring from before a rotation opened the names of later buckets

**Found by** a model tester, who opened a sealed key from a catalog backup with a copy of the old keyring.

**Cause.** A name key got a copy under every hospital key, at the creation and again in each gateway's background check.

**Fix.** A creation seals copies under the sealing key and later ones. The check adds copies only after the earliest key that has one. It ignores its own sealing key,
because the new key may still be pending at that gateway. No format changes. A gateway of 0.9.0 still adds the older copies.

**Cost.** If every key from the bucket's creation on is lost, its objects cannot be listed or deleted. They could not be read before either.

**Tests.** `no_key_before_the_sealing_key_of_the_creation_gets_a_copy` and `test_keyring_from_before_a_rotation_opens_no_name_of_a_later_bucket`.
