# Bug 971: after a restore on three hosts, a gateway that starts is never ready

**Found by** a model tester, also in 0.5.0. Direct reads succeed, but `/health/ready` stays 503 and `status` fails until a fourth host joins.

**Cause.** Readiness needs a lease, which is a command. Three restored hosts accept none, and run no monitor.

**Fixed** at feature level 7: a confirmed restore on three hosts fences the nodes, and then accepts commands.

**Before that,** no fix was tried. The same wait starts the gateway's keyring check, access key maintenance and position tracking, and readiness now implies that a first write can succeed.
Test: `unready_gateway_on_three_hosts`.
