# Bug 1206: two fast clocks and a late reply postdated versions

**Found by** a model tester. Versions were dated up to 0.5 s after their acknowledgement, and `object restore` deleted them.

**Cause.** A reading was clamped towards the reader's own clock, so a fast reader added the round trip to a correct one.

**Fix.** A reply is a range, and the date clock moves only when it is outside the median's.

**Test.** `late_reply_adds_no_offset_beside_two_fast_clocks`.
