# A gateway answered "not sealed for this gateway" just after an upgrade

**Cause.** The first upgraded gateway converts the access keys of 0.1.0, and seals their secrets for the gateways that it knows. A certificate of 0.1.0 has no shared key, so
a second gateway must list itself, and the first must reseal. That takes up to four refresh intervals of 0.5 s, in which the second answered 503. A gateway under a new authority key has the same interval.
The cause is derived from the code; the test reproduces it with a new authority key.

**Options.** The converting gateway cannot seal for gateways that have never listed a key. Keeping the secrets readable with the keyring meanwhile would put them in backups.

**Fix.** A request waits for the secret during the first 10 s in which the gateway lacks one. After that no sealing is under way, and the refusal is immediate again.

**Test.** `request_waits_until_another_gateway_has_sealed_its_secret`.

## `access-key revoke` waited forever for a paused gateway

A gateway holds its record's lock for a moment four times a second, and a pause in that moment blocked the command before it had revoked anything. A command now waits 5 s. It then reads
without the lock, which two checksummed copies allow, revokes the key in the catalog, and fails with a message that the local record lacks it.
Test: `revocation_reaches_the_catalog_while_a_paused_gateway_holds_the_lock`.
