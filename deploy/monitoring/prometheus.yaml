# The alerts and the dashboard expect these job names, and one cluster.
# Scrape any followers as the replicas are, but as the job tallyhouse-follower.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tallyhouse-replica
    scheme: https
    tls_config: {ca_file: /etc/tallyhouse/ca.crt}
    basic_auth: &credential {username: prometheus, password_file: /etc/tallyhouse/prometheus.secret}
    static_configs:
      - targets: [tally0:8379, tally1:8379, tally2:8379, tally3:8379, tally4:8379]
  - job_name: tallyhouse-edge
    scheme: https
    tls_config: {ca_file: /etc/tallyhouse/ca.crt}
    basic_auth: *credential
    static_configs:
      - targets: [edge0:8379, edge1:8379]
  - job_name: tallyhouse-backup
    static_configs:
      - targets: [backup0:8479]
