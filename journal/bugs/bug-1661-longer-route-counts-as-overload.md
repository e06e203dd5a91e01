# Bug 1661: a longer route to the catalog cut a gateway's writes to a tenth

**Found by** a model tester, in the fix for hot keys. The round trip rose from 10 to 130 ms under one leader, and 200 PUTs a second became 18.

**Cause.** A ticket counted as slow beyond the shortest round trip ever seen. The lowered limit made writes wait, their fences refused some, and that kept the signal enabled.

**Fix.** The signal is removed. A minimum over the last 5 to 10 s was built first, but the tester had also shown a fivefold loss with a jitter of 10 to 250 ms, which no minimum cures.
A signal must be the leader's own waiting time. The goodput with hot keys under overload was measured with the signal, and not again without it.

**Test.** None in the suite, because the mechanism is gone. The tester's script passes.
