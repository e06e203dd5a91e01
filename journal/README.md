# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries describe
the code of their time, and the [manual](../docs/README.md) describes the present. [bugs/](bugs) has one entry for each
fixed bug.

| Subject | Entries |
|---|---|
| Overview | [design](design.md), [import-cycles](import-cycles.md), [baseline](baseline.md), [where-the-time-goes](where-the-time-goes.md), [where-the-time-goes-one-machine](where-the-time-goes-one-machine.md), [idle-cores](idle-cores.md), [distance-to-the-goal](distance-to-the-goal.md), [performance](performance.md), [workloads](workloads.md) |
| Codec and formats | [codec](codec.md), [segment-format](segment-format.md), [formats](formats.md), [packing](packing.md) |
| Repair | [repair-data-path](repair-data-path.md), [repair-masks](repair-masks.md), [repair-scheduling](repair-scheduling.md), [batched-repair](batched-repair.md), [idle-repair](idle-repair.md), [repair-weight](repair-weight.md), [repair-deadline](repair-deadline.md), [repair-buffers](repair-buffers.md), [helper-reports](helper-reports.md), [reconciliation](reconciliation.md), [gap-record](gap-record.md) |
| Reads and uploads | [reads](reads.md), [where-a-read-spends-its-time](where-a-read-spends-its-time.md), [writes](writes.md), [upload-cost](upload-cost.md), [where-an-upload-spends-its-time](where-an-upload-spends-its-time.md), [small-objects](small-objects.md), [stripe-cache](stripe-cache.md), [admission](admission.md), [overload](overload.md), [hospital-floods](hospital-floods.md), [cpu-classes](cpu-classes.md) |
| Links | [transport](transport.md), [large-records](large-records.md), [zero-copy-sends](zero-copy-sends.md) |
| Disks | [projection-store](projection-store.md), [disk-scheduler](disk-scheduler.md), [page-cache](page-cache.md), [hard-disks](hard-disks.md), [saturated-disks](saturated-disks.md), [background-cost](background-cost.md) |
| Catalog | [catalog-state](catalog-state.md), [catalog-raft](catalog-raft.md), [catalog-restart](catalog-restart.md), [catalog-integrity](catalog-integrity.md), [catalog-refill](catalog-refill.md), [catalog-write-buffer](catalog-write-buffer.md), [metadata-scale](metadata-scale.md), [catalog-time](catalog-time.md), [monitor-timers](monitor-timers.md) |
| Write order | [write-order](write-order.md), [write-order-gateway](write-order-gateway.md), [listing-dates](listing-dates.md) |
| Backup and restore | [catalog-backup](catalog-backup.md), [archive-chain](archive-chain.md), [catalog-lease](catalog-lease.md), [settled-actions](settled-actions.md), [lost-locks](lost-locks.md), [possible-losses](possible-losses.md), [map-adoption](map-adoption.md), [restore-gate](restore-gate.md) |
| Placement and scale | [placement](placement.md), [placement-rule](placement-rule.md), [node-maps](node-maps.md), [node-storms](node-storms.md), [thousand-processes](thousand-processes.md), [separate-machines](separate-machines.md), [uneven-machines](uneven-machines.md) |
| S3 features | [gateway](gateway.md), [versions](versions.md), [version-dates](version-dates.md), [lifecycle](lifecycle.md), [erasure](erasure.md), [sealed-names](sealed-names.md), [quotas](quotas.md), [limited-keys](limited-keys.md), [form-uploads](form-uploads.md) |
| Security | [identity](identity.md), [isolation](isolation.md), [joining](joining.md), [privacy-check](privacy-check.md) |
| Operations | [operations](operations.md), [adoption](adoption.md), [status-and-events](status-and-events.md), [upgrades](upgrades.md), [old-releases](old-releases.md) |
| Testing | [simulation](simulation.md), [fault-tests](fault-tests.md), [runbook-tests](runbook-tests.md), [ci](ci.md), [intermittent-failures](intermittent-failures.md), [refused-submission](refused-submission.md), [long-tests-0.5](long-tests-0.5.md), [long-tests-0.6](long-tests-0.6.md), [long-tests-0.10](long-tests-0.10.md) |
| Reviews | [independent-check](independent-check.md), [no-fix-arguments](no-fix-arguments.md), [newcomer-review](newcomer-review.md), [dependency-review](dependency-review.md), [leads-ordering](leads-ordering.md), [leads-repair](leads-repair.md), [leads-s3](leads-s3.md), [leads-store](leads-store.md) |
| Figures of releases | [performance-0.3](performance-0.3.md), [figures-0.9](figures-0.9.md), [figures-0.10](figures-0.10.md) |
