# Bug 925: `leader_clock_step` no longer reached the rule of bug 795

**Found by** a model tester. With the undone fix of [bug 822](bug-822-slow-gateway-backdates-overwrite.md), the slow gateway dated the overwrite late enough by itself.

**Fix.** The test also runs its variant with a shared clock, in which the tester saw the catalog advance the date.
