# Leads in repair

**One missing stripe discards the ranges already received.** True, by reading; no experiment was run, and the code is unchanged. Since the fix of bug 34, a
stripe is missing only if fewer than four intact blocks are reachable, and the whole projection is then unverifiable. Keeping ranges between attempts
would help only if the helpers of different stripes are never reachable at once, and would make parked segments hold memory. Bug 32 limits the retries.

**A target cut off from one of four helpers tries no other order.** Bug 301.

**`object verify` fails briefly after a node is marked in.** Not a wrong answer: it reports that the new owner lacks the projection, until that has copied it.
In four runs that first waited for `full_redundancy`, it succeeded at once.

**Irreparable segments keep a core busy.** True, and unchanged. With 24 segments that had wrong bytes in the same stripes of three operators, a target used 0.2 to 1.2 cores, and a node that only
helped 0.2 to 0.9, on a shared machine. So the transfers of each retry cost more than the search, and a cache of failed searches would save little. A backoff above 10 s would delay repairs that become possible.
