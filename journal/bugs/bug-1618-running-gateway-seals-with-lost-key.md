# Bug 1618: a running gateway kept sealing with a key that was declared lost

**Found by** a model tester, who followed the procedure for a lost keyring. The gateway acknowledged uploads, which were unreadable after its next restart.

**Cause.** A gateway refuses to reload a keyring that lacks a key in use, and only logs that. So it never took the key of the rotation.

**Fix.** While its sealing key is declared lost and absent from its file, a gateway is not ready and refuses writes. It still serves reads, which is the last chance to rescue that key's objects.

A second model tester showed that an upload in progress was still acknowledged, so the end of each body is checked too.

**Test.** `test_running_gateway_seals_nothing_with_a_key_that_is_declared_lost`.
