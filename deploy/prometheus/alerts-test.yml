# Run with: promtool test rules deploy/prometheus/alerts-test.yml
rule_files: [alerts.yml]

tests:
  - name: a party without catalog replicas gets no alert about them
    interval: 1m
    input_series:
      - {series: 'up{job="coravel", role="node", instance="a"}', values: 1x60}
      - {series: 'coravel_ready{instance="a"}', values: 1x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h, exp_samples: []}

  - name: an outage spans a change of leader, and then the quorum is lost
    interval: 1m
    input_series:
      - {series: 'up{job="coravel", role="catalog", instance="a"}', values: 1x20}
      - {series: 'coravel_cluster_writable{instance="a"}', values: 1x3 stale}
      - {series: 'coravel_cluster_writable{instance="b"}', values: _x4 1x5 stale}
      - {series: 'coravel_cluster_unreachable_slots{instance="a"}', values: 1x3 stale}
      - {series: 'coravel_cluster_unreachable_slots{instance="b"}', values: _x4 1x5 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="CoravelOperatorUnreachable"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{alertname="CoravelCatalogHasNoLeader"}', value: 1}]

  - name: steady writes raise no alert, and then nodes go down
    interval: 1m
    input_series:
      - {series: 'coravel_cluster_redundancy_lag_seconds{instance="a"}', values: 2x30 86400+60x30}
      - {series: 'coravel_cluster_readable{instance="a"}', values: 1x30 0x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 47m
        exp_samples:
          - {labels: '{alertname="CoravelClusterNotReadable"}', value: 1}
          - {labels: '{alertname="CoravelRedundancyLagging"}', value: 1}

  - name: unverified segments raise only their own alert, after 10 minutes
    interval: 1m
    input_series:
      - {series: 'coravel_cluster_readable{instance="a"}', values: 0x15}
      - {series: 'coravel_cluster_unreadable_segments{instance="a"}', values: 0x15}
      - {series: 'coravel_cluster_unverified_segments{instance="a"}', values: 7x15}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="CoravelSegmentsUnverified"}', value: 1}

  - name: one of two nodes has seen a catalog that lost commits
    interval: 1m
    input_series:
      - {series: 'coravel_node_catalog_rolled_back{instance="a"}', values: 0x2 1x2}
      - {series: 'coravel_node_catalog_rolled_back{instance="b"}', values: 0x5}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="CoravelCatalogRolledBack", instance="a"}', value: 1}]

  - name: one archive is frozen, and later the other
    interval: 1m
    input_series:
      - {series: 'coravel_catalog_archive_age_seconds{instance="a"}', values: 0+60x30}
      - {series: 'coravel_catalog_backup_age_seconds{instance="a"}', values: 1x15 60+60x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="CoravelCatalogArchiveStale"}', value: 1}]
      - expr: count(ALERTS{alertname="CoravelCatalogBackupStale", alertstate="firing"})
        eval_time: 25m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a missing key, an expiring certificate and a full disk
    interval: 1m
    input_series:
      - {series: 'coravel_keyring_keys{hospital="north", instance="a"}', values: 2x20}
      - {series: 'coravel_keyring_keys{hospital="north", instance="b"}', values: 1x20}
      - {series: 'coravel_keyring_keys{hospital="south", instance="c"}', values: 5x20}
      - {series: 'coravel_certificate_expiry_timestamp_seconds{instance="a"}', values: 864000x20}
      - {series: 'coravel_node_disk_used_bytes{instance="d"}', values: 90x20}
      - {series: 'coravel_node_disk_free_bytes{instance="d"}', values: 10x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="CoravelKeyringsDiffer"}', value: 1}
          - {labels: '{alertname="CoravelCertificateExpiresSoon"}', value: 1}
          - {labels: '{alertname="CoravelDiskAlmostFull"}', value: 1}

  - name: a rebuild of 500 TB slows from 7 to 5 GB/s after two hours
    interval: 1m
    input_series:
      - {series: 'coravel_cluster_operator_rebuilding{operator="a"}', values: 1x240}
      - {series: 'coravel_cluster_operator_rebuilding{operator="b"}', values: 0x240}
      - {series: coravel_cluster_repair_pending_bytes, values: 5e14-4.2e11x120 4.493e14-3e11x119}
      - {series: coravel_cluster_repair_bytes_per_second, values: 7e9x120 5e9x119}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="CoravelRebuildTooSlow"}', eval_time: 2h, exp_samples: []}
      - expr: count by (alertname, operator) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples: [{labels: '{alertname="CoravelRebuildTooSlow", operator="a"}', value: 1}]

  - name: two operators are lost, and the only standby then takes a slot
    interval: 1m
    input_series:
      - {series: 'coravel_cluster_operator_lost_seconds{operator="alpha", standby="omega"}', values: 0+60x40 stale}
      - {series: 'coravel_cluster_operator_lost_seconds{operator="beta", standby=""}', values: 0+60x40 stale}
      - {series: coravel_cluster_usable_standbys, values: 1x40 0x70}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 105m
        exp_samples: [{labels: '{alertname="CoravelStandbyLost"}', value: 1}]
    alert_rule_test:
      - eval_time: 31m
        alertname: CoravelOperatorLost
        exp_alerts:
          - exp_labels: {operator: alpha, standby: omega, severity: critical}
            exp_annotations:
              summary: "alpha has been lost for 31m 0s. If it will not return with its disks, run: coravel operator replace alpha --with omega"
              runbook: docs/operations/operator.md
          - exp_labels: {operator: beta, severity: critical}
            exp_annotations:
              summary: "beta has been lost for 31m 0s. No standby is up with the space for its slot."
              runbook: docs/operations/operator.md
