# A Prometheus that watches one machine's signer, producer and gateway, at their default admin addresses.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: quillway
    static_configs:
      - targets: ["127.0.0.1:7101", "127.0.0.1:7201", "127.0.0.1:7301"]
  # Uncomment this if you run `quillway notify --admin 127.0.0.1:7401`.
  # - job_name: quillway-notify
  #   static_configs:
  #     - targets: ["127.0.0.1:7401"]
