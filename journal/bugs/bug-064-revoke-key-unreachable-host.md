# `revoke key` ended the catalog's majority

**Found by** a model tester: `upgrade/revoke_key_skips_unreachable_host`.

**Cause.** The command asks each replica for its key, and took an error for "another key".

**Fix.** If no node or replica is known to use the key, the check assumes that every host that did not answer does, replaced ones included.

**Test.** `key_revocation_counts_a_host_that_the_command_cannot_reach`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** A harmless key is refused while the command reaches no majority of the voters.
