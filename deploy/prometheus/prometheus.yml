# The alerts and the dashboard need the job name "zephyr" and the target labels "cell" and "role".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: zephyr
    scheme: https
    tls_config:
      ca_file: certs/ca.crt
      cert_file: certs/client.crt
      key_file: certs/client.key
    static_configs:
      - targets: ["10.0.0.1:7410", "10.0.0.2:7410", "10.0.0.3:7410"]
        labels: {cell: "1", role: store}
      - targets: ["10.0.0.1:7420", "10.0.0.2:7420", "10.0.0.3:7420"]
        labels: {cell: "1", role: witness}
      - targets: ["10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"]
        labels: {cell: "1", role: cache}
