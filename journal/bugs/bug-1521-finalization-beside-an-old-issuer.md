# `upgrade finalize` succeeded beside an old issuer

**Found by** a model tester. The issuer then stayed ready and refused every join and renewal, and nothing reported it until a certificate was due.

**Cause.** An issuer has no process record, so the finalization did not know of it. It also ignored the error that makes other processes exit.

| Option | Result |
|---|---|
| Issuers register a process record | One of 0.9.0 never does, so this upgrade would stay exposed. A party's issuers share one identity, and a retired one would block for ever |
| Send an old issuer a map with a lower level | It works until a level changes what an issuer reads |
| **The leader asks the replicas for the issuers that follow the map** | Chosen. The request for the map now states the caller's levels, and 0.9.0 shows by stating none |

**Fix.** The leader refuses the finalization and names the party, also for the command of 0.9.0. An issuer of this release exits at a level that it does not support.

**What remains.** An issuer of 0.9.0 that is stopped or cut off during the finalization, and returns without its upgrade, behaves as before. Its machines report their failed renewals.

**Tests.** `test_finalization_waits_for_an_issuer_of_the_previous_release` and `test_issuer_exits_at_an_unsupported_level`.
