# Bug 791: a leader of release 0.4.0 ignored a report through an upgraded follower

**Found by** a model tester, in the unreleased [attempt at bug 700](bug-700-handover-limit.md).

**Cause.** `RequestHandover` had gained an optional field. A unit variant of a `flat` enum does not skip fields, so the old leader could not decode it.

**Fix.** The attempt was undone, and the tester's script passes. No test was added.
