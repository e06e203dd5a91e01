# Bug 1661: a longer route to the catalog cut a gateway's writes to a tenth

**Found by** a model tester, in the fix for hot keys. The round trip rose from 10 to 130 ms under one leader, and 200 PUTs a second became 18.

**Cause.** A ticket counted as slow beyond the shortest round trip ever seen. The lowered limit made writes wait, their fences refused some, and that kept the signal enabled.

**Fix.** The minimum covers the last 5 to 10 s. The goodput with hot keys was not measured again.

**Test.** `longer_route_stops_counting_as_an_overload`.
