# Bug 533: concurrent `access-key create` commands failed

**Found by** a model tester as a lead. Of 64 concurrent commands, 12 exited with 1; of 32, none.

**Cause.** An update of a setting made its 32 attempts without a delay, and each round has one winner.

**Fix.** From the fifth attempt it waits for a random time, whose bound grows by 50 ms.

**Test.** `test_concurrent_commands_all_create_their_access_keys` fails without the fix.

**Cost.** An update that loses every round fails after about 10 s, instead of at once.
