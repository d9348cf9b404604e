# Scrapes every node's admin address. Replace the targets with your own service discovery.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quillpath
    # Nodes that listen beyond loopback ask for the admin token:
    # authorization: {credentials_file: /etc/quillpath/admin.token}
    static_configs:
      - targets: ["127.0.0.1:8001"]
