# Bug 612: a retransmission after a pause let an abandoned upload undo a newer write

**Found by** a model tester, with HAProxy, a 40 Mbit/s link and a pause of the gateway for 20 s. Of 30 uploads that their clients had abandoned, 2 to 11 undid
the newer write that had followed within the pause.

**Cause.** One wait of 100 ms on the empty socket ended the dating at the stall's start. The backlogs congest the link, and a TCP retransmission takes 200 ms or more.

**Fix.** Once a stall has delayed a connection's bytes, that wait must last 1 s, and twice the time from the stall's start to the end of the last stall.
A connection that received nothing during the stall has no backlog, and keeps the 100 ms. A response still ends the dating.

**Tests.** `retransmission_timeouts_after_a_pause_keep_its_date` fails without the fix. Two other tests of `ArrivalClock` expected the end after 100 ms, and now
expect the later one. The tester's script passed three times, with 503 for all 30.

**Cost.** [Bug 443](bug-443-early-pause-refuses-upload.md) also affects senders whose gaps are below that wait. The limit is a heuristic: a longer gap inside a backlog,
as from an outage of the link, still ends the dating. Never ending it would refuse every slow upload that meets a stall and then any other write of its key.
**Expected failure:** `outage_inside_a_backlog_keeps_the_date_of_the_pause`.
