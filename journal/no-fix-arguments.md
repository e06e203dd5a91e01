# Three arguments that no fix exists

A model that did not write these arguments tried to refute each by reading the code. It ran no experiment.

## False reports of failed repairs block a revocation

**Argument.** The catalog receives the same reports from a lying target beside five intact slots as from an honest target beside two slots with undetected wrong bytes.
Only a read by the hospital can tell them apart, and `--force` is that decision.

**Result: it holds, with two corrections.**

- The wrong bytes must be in many different stripes. In one stripe, the object is lost already, and the refusal protects nothing. In a few, the repair succeeds.
  In many, the search is undecided, the object is readable, and revoking one of the three right slots loses it. A liar reports exactly that case.
- The check needs no key. Anyone who reads the four remaining projections can compare them with `digest_root`. But the catalog reads no projection, so this would be a new kind of audit.

| Attempt | Why it fails |
|---|---|
| Require a second node's report | Only a target sees a failed repair, and the honest case has one target |
| Trust the helpers' own verification | In the honest case, the two wrong slots report success too |
| Let the operator that is to be revoked rebuild its slot from the other four | It may be one of the two wrong ones, and report success |

`find_shortage` ignores the reports of a node that is covered by the revocation, down or in maintenance. So the administrator can also revoke the liar first, or put its host into maintenance.
For the same reason, the check misses the honest case while its target is down.

## A false `host` label keeps groups from another operator's host

**Argument.** Only the operator can certify its label, and the catalog receives the same labels from a liar as from two operators that share a machine, whose groups must be kept apart.

**Result: it holds.**

| Attempt | Why it fails |
|---|---|
| Compare labels only within an operator | Two operators on one machine would get two slots of a group |
| Compare addresses as well | One machine can have several, and machines behind one NAT share one |
| The first operator keeps a label | The liar can register first, and a true second operator would have to use a false label |
| Each operator declares with whom it shares a host, or the Trust certifies hosts | That would work, with new configuration and commands: a feature |

The damage is bounded. A registration takes no group from its present owner, except by a statement of stored groups after a restore. The other operator can choose a new label,
and `check_host_change` keeps a node from following it once they have a group in common.

## The nodes cannot restore many interleaved wrong stripes

**Argument** ([bug 1606](bugs/bug-1606-undecided-search-called-unrecoverable.md)). Any four of five slots determine a stripe, so only the stripe's tag or the digest of a whole projection identifies the wrong one.

**Result: it holds for deliberate errors, but not for accidental ones.**

Four blocks have at least 12 more bins than their grid has symbols, so not every four are the projections of a grid. An error in slot `h` is consistent with three right slots `j` only if it
is a multiple of the product of the three `x^h + x^j`. An operator can choose such an error, and the argument covers it. A flipped bit never is one, and random bytes almost never are.

So a remainder of a few bins per stripe would tell the target which subsets are consistent. It is linear, so helpers could sum it under masks as they do their terms, and it is zero for right data.
The target cannot derive it from what it receives, because the factors `x^t + x^j` of a term can cancel the divisor. It needs a new chain message, new masks and a review of what an
inconsistent subset reveals. That is no small change, and it was not built. It would help only with bytes that are wrong by accident, under valid checksums, at two operators, in the same segment.

The count of five choices per stripe is two if the wrong slots are known. The bound of 2^`n` is unaffected.
