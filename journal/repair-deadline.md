# Repair keeps the rate that its deadline requires

**Problem.** Repair had a fixed, small share of each resource: a thirtieth of a busy CPU or disk, and a chunk per 200 ms of a busy link.
[A larger fixed share](repair-weight.md) costs reads on every rebuild, and still guarantees nothing.

**Design.** A target runs as many batches in the class `PriorityRepair` as it lags behind its required rate, one for each 8.5 MiB.
