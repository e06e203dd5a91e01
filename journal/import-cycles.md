# Removing the three large import cycles

**Problem.** Three sets of modules imported each other, so none could be read, tested or changed alone. The counts are
strongly connected components of the graph of `crate::` and `super::` paths between files, without tests and without a
child's imports of its parent.

| Crate | Files in the cycle | Cause | Largest cycle now |
|---|---|---|---|
| `catalog/state` | 22 | `machine.rs` held `View`, the `META` rows and the transaction helper, which everything that it calls also needs | 7 |
| `node/server` | 12 | `NodeContext` imported the state of each task from that task's file, and `Checkpointer` took the whole context | at most 2 |
| `catalog/server/src/service` | 10 | `leadership.rs` held the term's state, the leader's tasks and four handlers | at most 2 |

**Decision.** State moves below the code that uses it, and no logic changes.

- The monitor, the planner and placement are the crate `catalog/controller`. They reach the tables only through
  `query/controller.rs`, so the compiler keeps the leader's policy out of the replicated state machine.
- `service/leadership/` holds only the state of a term. `role.rs`, `reports.rs` and `status.rs` use it.
- `Replica` has 33 fields instead of 45. `ReplicaHealth`, `Reachability`, `RestoreState` and `ArchiveState` hold the others,
  and the last three keep their fields private.
- `node/server/src/context/` imports no task.

**Wrong guess.** The crate split alone was expected to break the first cycle. It left all 22 files in it, because
the monitor only imported the cycle and was hardly imported by it. Moving `View`, the rows and two `impl StateMachine` blocks did.

**Not done.**

- The remaining seven files are the schema: `tables.rs` names each row type, and hashes each write. Splitting them would only add indirection.
- The readiness flags were not turned into one state machine. Trust, eligibility and reachability change independently,
  and different tasks wait for each, so an enum would have to list their product.
- The node's tasks still take `&NodeContext` instead of their own handles. Most use the store, the view, the planner and the
  checkpointer, so each would repeat those four.
- The controller's integration tests stay in `catalog/state/tests`, because every fixture there builds its cluster with the planner.
