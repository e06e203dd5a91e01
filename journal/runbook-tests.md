# Running the manual, and measuring on separate machines

## The manual's commands

The storage drills had tests, but those used `dev up`, so a wrong command in the manual failed nothing.

| Option | Result |
|---|---|
| Containers with systemd, as in commit be71e9e | Not ported. They test the units and the users too, but need debootstrap, overlay mounts and mount namespaces |
| A directory and a loopback address per machine | Rejected. Every command would need options for its ports, so the manual's lines would not run as written |
| A directory and a network namespace per machine | Chosen. Only paths and host names are substituted. A cluster of 14 machines installs in about 6 s |

The tests take each shell block from the page, and run it on the machine that the text names while three clients check every answer.
A stub stands in for `systemctl`, so they do not cover the units, the users, or the branch of `join` that calls systemd.
`scripts/test-package` verifies the units and the ownership of files.

## Separate machines

Commit be71e9e's harness had a server on one machine, which handed out tokens and told the others when to start each phase.
Now the machines exchange nothing. A bundle has every certificate, each step is one command on every machine, and a round's faults
happen at times in its arguments. The cost is that a round has a fixed length instead of ending with the rebuild, and that only
gateways preload. An operator's enrolment needs a catalog, so the bundle's script runs a temporary one; repeating the enrolment on the
real catalog gives the same IDs, because the Trust's records have them.

The harness has run only on loopback addresses.
