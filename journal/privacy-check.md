# Checking privacy on captured traffic

The model shows that the masked chain is private. The question was whether the running processes are.

## Capture

A relay at each node's advertised address, and one before each catalog host, accepts a stream with the
callee's credentials and forwards it with the caller's. The product has no hook, and a relay that alters
a stream is also the mock helper. One run stores 32 objects, replaces three killed operators (the third
is the first one's replacement) and copies a fourth. The relay spoils three attempts of each repair, so
that each uses four helper subsets: about 2,500 streams and 384 attempts.

## The solver

Treating each specified mask as an unknown would pass even if the product applied no mask. So the solver
gets each link's residual, its difference from the true unmasked sum, and eliminates over the residuals
and the masks that the coalition can derive, across all attempts. Each combination with a zero residual
gives GF(2) equations in the key stripe's 32 symbols. The test demands that these add no rank to the
coalition's own projections, which is stricter than a failure to open. It derives the masks
independently of the repair crate, and they reproduce every captured link in full.

| Coalition, with the keyring | Capture | Segments opened, of 32 |
|---|---|---|
| each node, operator, and set of up to three slots (68 coalitions) | as recorded | 0, and no added rank |
| each set of four slots | as recorded | 32 |
| some single node | all masks removed | 32 |
| some set of three slots | one mask removed, for each of the six | 32 |

## Weaknesses found

| Weakness | Evidence | Fix |
|---|---|---|
| A helper that blamed its predecessor blocked a repair. With the blamed node excluded, every remaining chain has the liar, and each retry began with the same subset | 24 lies and no repair in 60 s | A relayed report rules out only its chain. Relayed "unreachable" and exhausted attempts change the helper order. One run then needed 2, 2, 10 and 2 lies for the four kinds of report |
| A plan could name any certified node as a helper. By my reading, the keys of any four nodes in four slots could extract the other projections of every group that one of them owned | a real helper forwarded such a plan | Helpers must be owners or unreleased previous owners |
| A node that restarted without the catalog served a revoked gateway | 6,336 bytes received | Nodes save their revocations (85179f0, found independently). I had built the alternative, serving nothing before the first map, and dropped it: it costs reads, and a running node that is cut off is just as stale |

Still weak: against false "unreachable" and "busy" reports, progress is only probabilistic, and was tested
with one segment. A node that is down during a revocation misses it until it has a map. Masks have no
forward secrecy. `docs/internals/security.md` had omitted that the keyring and the catalog together reveal ETags,
user metadata and access keys.

## Planted faults

Each was built into the product, one at a time, and not committed. With none active the coalition test passed.

| Fault | The test reported |
|---|---|
| no masks | a node has a block of another slot |
| no mask for (H2,H4) | a coalition gained rank 5 and opened a segment |
| mask key independent of the plan | the same |
| no digest check | the target stored a file |
| no caller check | a catalog host received 16,384 bytes |
| no callee check | the predecessor's failure was "refused", not "unreachable" |
| no geometry check | 11,648 bytes received |
| short upstream stream padded with zeros | 16,384 bytes of output for 5,824 of input |
| no slot check on a raw read | another slot received 6,336 bytes |
| no hospital check in the node | another hospital received 6,336 bytes. At first the test hung on the accepted upload; it now has a timeout |
| no hospital and lease check in a commit | the catalog accepted the commit |

The eight tests took 9 to 16 s together on a busy machine.
