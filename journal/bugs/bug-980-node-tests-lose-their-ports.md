# Bug 980: a node in the tests of `coravel-node` lost its port during a restart

**Found by** CI, where `scrub_restores_an_absent_projection_beside_an_unreadable_quarantine` failed once. That output was not kept.
On a loaded machine with 32 test threads, 5 of 15 runs of the binary failed, in this test and in three others that restart a node.
The usual message was "timeout: the group is complete".

**Cause.** The fixture, not the product. A node first bound port 0, and the same port after each restart. While it was stopped, the
kernel could give that port to any other socket. The node then exited, and nothing printed its error. In the one failure whose `bind`
calls were traced, one returned `EADDRINUSE`.

**Fix.** The fixture holds a bound socket that does not listen, as the catalog's tests do, and prints a node's error. No test changed.

Reading found a second race: the mock catalog could take a stopped process's last report for the first one of its successor, which
was not listening yet. It now discards such reports.

**Test.** `port_of_a_stopped_node_stays_reserved`.
