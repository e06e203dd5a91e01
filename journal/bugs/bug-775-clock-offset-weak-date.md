# Bug 775: a slow gateway's objects got 412 for their own date

**Found by** a model tester, in the unreleased second fix of [bug 501](bug-501-delayed-commits-share-a-date.md): two sequential PUTs through a gateway that was 2 s slow.

**Cause.** The catalog compared the date with the leader's clock, so a constant offset looked like a delay.

**Fix.** That comparison is gone. Commits that wait together overlap, which marks the date without a clock. Sequential ones share a date only if the leader proposed them under a second apart.

**Test.** `constant_clock_offset_makes_no_date_weak` fails without the fix, and replaces a test that asserted the opposite.

**Cost.** After a delayed write, a slow gateway's overwrite within a second can share a date whose second has ended. That belongs to the open part of bug 501.
