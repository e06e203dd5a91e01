# Bug 650: an overwrite after a catalog failover kept the old `Last-Modified`

**Found by** a model tester, in a recorded history. A key was written just before the leader failed, and overwritten afterwards through a gateway
with a slow clock. `If-Modified-Since` with the first version's date got 304.

**Cause.** The catalog advanced a key's date by its own time, which stops without a leader. So the first version's second seemed not to have ended.

**Fix.** From feature level 5, the leader logs its wall clock with each mutation, and the difference of two such times advances the date, by at most 1 s.
A constant error of one leader's clock cancels. If the versions still share a second across an election, the date is [weak](bug-501-delayed-commits-share-a-date.md), whatever the clocks.

**Tests.** `time_without_a_leader_ends_the_second_of_a_version` and `date_is_weak_if_a_new_leaders_slow_clock_hides_the_election`.
A script with an outage of 2 s got 304 in four of four rounds before the fix, and a later date in all four after it. 1,000 plain overwrites had no weak date.

**Cost.** 9 bytes per logged mutation. After the election of a leader with a fast clock, one overwrite of each key can be dated up to 1 s ahead.
