# Bug 951: a delayed commit dated a version before reads of its predecessor (partly fixed)

**Found by** a model tester, in a recorded history. A gateway lost its route to the leader, and its overwrite committed 3 s
late. Meanwhile another gateway served and copied the old version. `If-Modified-Since` with the time of that read then
got 304, and `aws s3 sync` left the old copy. All clocks were correct. 0.5.0 has it.

**Cause.** The gateway dates and seals a version once, and then repeats that command for up to 20 s.

**Fix (level 6).** The first attempt carries the time of its dating, by a replica's clock. The catalog refuses an overwrite
that it proposes over 500 ms later, and the gateway adds the elapsed time to its date. The second attempt accepts any delay,
so neither overload nor a replica's wrong clock can fail a write, and no date comes from the leader (bug 920).

**Test.** `delayed_overwrite_must_be_dated_again` fails without the fix. The script passes, and `delayed_overwrite_date` covers the gateway.

**Cost.** A second commit for such an overwrite, and for every overwrite while the leader's clock is over 0.5 s off
that of the gateway's replica.

**Still open:** a shorter delay, a second one, [one under a leader with a wrong clock](bug-1070-skew-uses-up-the-delay-check.md), or a stall after the proposal (`overwrite_is_dated_in_the_second_of_its_commit`).
No complete fix is possible while the gateway seals the date: the old version stays readable until the commit, which always follows the seal.
