# An accepted loss hid the incarnation that ran afterwards

**Found by** a tester, a model. Under release 0.3.0 a restore's loss was accepted, and the restore was undone. A later restore took the abandoned
incarnation without a warning, and 51 of 52 objects were lost.

**Cause.** `accept-loss` covers every commit of an incarnation, future ones included.

**Fix.** In a restore it does not cover an incarnation whose last generation or branch is more recent than the accepting one's.

**Test.** `accepted_loss_does_not_cover_an_incarnation_that_ran_again_later` fails without the fix. The script passes.

**Costs.** The rule compares the hosts' clocks: a clock that was far ahead before a restore makes the next one fail until its generations are named.
Below level 5 there are no branches, so the rule applies only from that incarnation's next generation.
