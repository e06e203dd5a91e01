# Bug 610: an attempt at bug 443 let abandoned uploads undo newer writes

**Found by** a model tester, in that unreleased attempt. A gateway paused for 10 s behind a buffering proxy with a 20 Mbit/s link. The clients' retries made
the backlog drain for 24 s, in waits below 35 ms. All four checked keys returned the abandoned body after a newer PUT had got 200.

**Cause.** The attempt assumed that a stall delays a sender by its own duration only. Backlogs that share a link delay each other for much longer.

**Fix.** The attempt was undone, and [bug 443](bug-443-early-pause-refuses-upload.md) is open again.

**Test.** `short_waits_never_advance_the_date_of_a_pause` drains for a minute.
