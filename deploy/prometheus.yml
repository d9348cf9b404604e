# Scrapes the nodes that targets.json, beside this file, lists. docs/monitoring.md makes that from a
# cluster.json. Elsewhere, use your own service discovery, and keep the job's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quillpath
    # Nodes that listen beyond loopback ask for the admin token:
    # authorization: {credentials_file: /etc/quillpath/admin.token}
    file_sd_configs:
      - files: [targets.json]
