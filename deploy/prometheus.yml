# The alerts expect one job, named larch, for one cluster.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: larch
    scheme: https
    tls_config: {ca_file: ca.crt}
    authorization: {credentials_file: larch.token} # any token will do; see docs/operations.md
    static_configs:
      - targets: [a.example.com:7402, b.example.com:7402, c.example.com:7402]
