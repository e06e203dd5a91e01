# Bug 973: `catalog replace-host` does not connect through a follower

**Found by** a model tester, also in 0.5.0. With the administrator's packets to the leader dropped, the command fails after 15 s and names the unreachable host.

**Cause.** `CatalogAdmin::call_any_host` dials each host directly, and has no tunnel.

**Open.** No fix was tried. Expected failure: `replace_host_without_leader_route`.
