# A Prometheus configuration. Keep the roles that you run, and list every metrics_address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: coravel
    static_configs:
      - targets: ["127.0.0.1:9700"]
        labels: {role: catalog}
      - targets: ["127.0.0.1:9702"]
        labels: {role: issuer}
      - targets: ["127.0.0.1:9800"]
        labels: {role: node}
      - targets: ["127.0.0.1:9701"]
        labels: {role: gateway, hospital: north}
