# Each party loads this file. A rule is silent if its roles are not scraped.
# Targets need the labels job="coravel" and role; see scrape.yml.
groups:
  - name: coravel-process
    rules:
      - alert: CoravelProcessDown
        expr: up{job="coravel"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} does not answer."
          runbook: docs/operations/process.md
      - alert: CoravelProcessNotReady
        expr: coravel_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.instance }} is not ready."
          runbook: docs/operations/process.md
      - alert: CoravelCertificateExpiresSoon
        expr: coravel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          runbook: docs/operations/certificates.md
      - alert: CoravelCertificateExpiryImminent
        expr: coravel_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 7 days."
          runbook: docs/operations/certificates.md

  - name: coravel-trust
    rules:
      - alert: CoravelCatalogHasNoLeader
        expr: count(up{job="coravel", role="catalog"}) unless count(coravel_cluster_writable)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No catalog leader has a quorum, so reads and writes fail."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogReplicaMissing
        expr: max(coravel_cluster_catalog_voters_up) < 5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} catalog replicas vote."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogArchiveFailing
        expr: increase(coravel_catalog_archive_errors_total[10m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its archive."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogDiskAlmostFull
        expr: coravel_catalog_disk_free_bytes < 0.15 * coravel_catalog_disk_size_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The catalog disk of {{ $labels.instance }} is more than 85% full."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogFull
        expr: max(coravel_catalog_is_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The catalog's disks are almost full, so uploads fail."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogStateDisputed
        expr: coravel_catalog_is_disputed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The replicas' states differ and no majority decides, so {{ $labels.instance }} does not answer. Start every replica."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogReplicaRefilled
        expr: coravel_catalog_refills_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} replaced corrupt files. Test its disk and memory, then restart it."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogArchiveStale
        expr: coravel_catalog_archive_age_seconds > 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The archive of {{ $labels.instance }} is {{ $value | humanizeDuration }} old."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelCatalogBackupStale
        expr: min(coravel_catalog_backup_age_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No catalog archive has been current for {{ $value | humanizeDuration }}."
          runbook: docs/operations/catalog-replica.md
      - alert: CoravelClusterNotWritable
        expr: max(coravel_cluster_writable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Fewer than five operators accept writes."
          runbook: docs/operations/operator.md
      - alert: CoravelClusterNotReadable
        expr: max(coravel_cluster_readable) == 0 unless max(coravel_cluster_unreadable_segments) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some objects have fewer than four reachable projections, and cannot be read."
          runbook: docs/operations/unrecoverable-objects.md
      - alert: CoravelRedundancyLagging
        expr: max(coravel_cluster_redundancy_lag_seconds) > 60
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A commit from {{ $value | humanizeDuration }} ago is not on all six operators."
          runbook: docs/operations/disk.md
      - alert: CoravelRepairBlockedByFullDisks
        expr: max(coravel_cluster_repair_blocking_nodes) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} nodes have no space for the projections that they must restore."
          runbook: docs/operations/disk.md
      - alert: CoravelProcessProblems
        expr: max(coravel_cluster_process_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "coravel status lists {{ $value }} problems of nodes, gateways or replicas."
          runbook: docs/operations/process.md
      - alert: CoravelOperatorUnreachable
        expr: max(coravel_cluster_unreachable_slots) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of six slots have no node up."
          runbook: docs/operations/operator.md
      - alert: CoravelOperatorLost
        expr: max by (operator, standby) (coravel_cluster_operator_lost_seconds) > 1800
        labels: {severity: critical}
        annotations:
          summary: >-
            {{ $labels.operator }} has been lost for {{ $value | humanizeDuration }}.
            {{ if $labels.standby }}If it will not return with its disks, run:
            coravel operator replace {{ $labels.operator }} --with {{ $labels.standby }}
            {{- else }}No standby is up with the space for its slot.{{ end }}
          runbook: docs/operations/operator.md
      - alert: CoravelStandbyLost
        expr: max(coravel_cluster_usable_standbys) == 0 and max(max_over_time(coravel_cluster_usable_standbys[7d])) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The last standby has taken a slot, is down, or has become too small for one."
          runbook: docs/operations/operator.md
      - alert: CoravelRepairStalled
        expr: max(coravel_cluster_repair_pending_segments) > 0 and max(coravel_cluster_repair_bytes_per_second) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} projections are pending, and none is being restored."
          runbook: docs/operations/disk.md
      - alert: CoravelRebuildTooSlow
        # The seconds of rebuilding so far, plus those of the backlog at the recent rate.
        expr: >-
          60 * sum_over_time(max by (operator) (coravel_cluster_operator_rebuilding)[1d:1m])
          + scalar(max(coravel_cluster_repair_pending_bytes)
            / avg_over_time(max(coravel_cluster_repair_bytes_per_second)[30m:1m])) > 86400
          and max by (operator) (coravel_cluster_operator_rebuilding) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "At its rate, the rebuild of {{ $labels.operator }} will take {{ $value | humanizeDuration }}."
          runbook: docs/operations/operator.md
      - alert: CoravelRebuildLate
        expr: max by (operator) (coravel_cluster_operator_rebuilding) == 1
        for: 24h
        labels: {severity: critical}
        annotations:
          summary: "The rebuild of {{ $labels.operator }} has taken 24 hours."
          runbook: docs/operations/operator.md
      - alert: CoravelSegmentsUnrecoverable
        expr: max(coravel_cluster_repair_unrecoverable_segments) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments lack four usable projections."
          runbook: docs/operations/unrecoverable-objects.md
      - alert: CoravelSegmentsUnverified
        expr: max(coravel_cluster_unverified_segments) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} segments are not verified to be readable."
          runbook: docs/operations/unrecoverable-objects.md
      - alert: CoravelOperatorFailsAudit
        expr: max by (operator) (coravel_cluster_operator_audit_failures) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "Gateways found absent or wrong projections at {{ $labels.operator }}."
          runbook: docs/operations/operator.md

  - name: coravel-operator
    rules:
      - alert: CoravelDiskFailed
        expr: coravel_node_disk_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has failed."
          runbook: docs/operations/disk.md
      - alert: CoravelCatalogRolledBack
        expr: coravel_node_catalog_rolled_back == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen a catalog that lost commits. Tell the Trust."
          runbook: docs/operations/catalog-restore.md
      - alert: CoravelDiskAlmostFull
        expr: coravel_node_disk_free_bytes < 0.15 * (coravel_node_disk_used_bytes + coravel_node_disk_free_bytes)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is more than 85% full."
          runbook: docs/operations/disk.md
      - alert: CoravelDiskErrors
        expr: increase(coravel_node_io_errors_total[1h]) + increase(coravel_node_corruptions_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has I/O errors or corrupt projections."
          runbook: docs/operations/disk.md

  - name: coravel-hospital
    rules:
      - alert: CoravelRequestsFailing
        expr: sum by (instance) (rate(coravel_s3_requests_total{status=~"500|503"}[5m])) > 0.01 * sum by (instance) (rate(coravel_s3_requests_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of the requests to {{ $labels.instance }} fail."
          runbook: docs/operations/gateway.md
      - alert: CoravelReadsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(coravel_s3_request_duration_seconds_bucket{operation="GetObject"}[10m]))) > 0.2
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "GetObject p99 on {{ $labels.instance }} exceeds 200 ms."
          runbook: docs/operations/gateway.md
      - alert: CoravelAuditLogFailing
        expr: increase(coravel_s3_unaudited_refusals_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because it cannot write its audit log."
          runbook: docs/operations/gateway.md
      - alert: CoravelKeyringsDiffer
        expr: min by (hospital) (coravel_keyring_keys) < max by (hospital) (coravel_keyring_keys)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A gateway lacks a key that another has."
          runbook: docs/operations/lost-key.md
