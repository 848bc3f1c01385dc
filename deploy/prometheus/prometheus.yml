# Scrape each gateway by its own address. Every gateway reports on all coordinators and firms.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: enbanc
    scheme: https
    tls_config:
      server_name: drafting.example.org
    authorization:
      # The key of a user of the firm `operator`: enbanc users add prometheus --firm operator
      credentials_file: enbanc.key
    static_configs:
      - targets: [a.example.org:8443, b.example.org:8443, c.example.org:8443]
