# Prometheus alert rules, grouped by the promise that they watch. They expect every node to be
# scraped in a job named quillpath. docs/monitoring.md says what each can and cannot see.
groups:
  - name: quillpath-one-right-response
    rules:
      - alert: QuillpathAnswersFailing
        expr: sum(increase(quillpath_requests_total{outcome="failed"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: Accepted requests ended in an error, because no worker could finish them.
      - alert: QuillpathNoRouter
        expr: absent(quillpath_requests_in_flight)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No router answers its scrape.
      - alert: QuillpathOutage
        expr: max(quillpath_health) == 2
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A model has no worker, or half of all requests are refused or fail.
          action: Run `quillpath status`, which names the cause.
      # The bridge of a dead engine still answers its scrape. The wait lets a model load.
      - alert: QuillpathEngineDown
        expr: quillpath_bridge_engine_up == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The engine behind {{ $labels.instance }} has not answered for ten minutes.
      - alert: QuillpathEngineDied
        expr: quillpath_bridge_engine_up == 0 and max_over_time(quillpath_bridge_engine_up[10m]) == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The engine behind {{ $labels.instance }} has stopped answering.
      - alert: QuillpathWorkersMisconfigured
        expr: max(quillpath_misconfigured_workers) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Workers have another model definition or block secret than the cluster.
          action: Run `quillpath status`, which names them.
      - alert: QuillpathTenantsFileBad
        expr: max(quillpath_tenants_file_bad) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A router cannot use its tenants file. New keys do not work, and it would not restart.
          action: Run `quillpath status`, which names the line.
      - alert: QuillpathSignInProviderUnreached
        expr: max(quillpath_unreached_providers) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A router cannot get a provider's signing keys. After a day it takes none of its tokens.
          action: Run `quillpath status`, which names the provider and the error.
      # A short-lived certificate counts only in the last fifth of its life, when its renewal is late.
      - alert: QuillpathCertificateExpiring
        expr: >-
          quillpath_certificate_expiry_timestamp_seconds - time() < clamp_max(
          (quillpath_certificate_expiry_timestamp_seconds - quillpath_certificate_start_timestamp_seconds) / 5,
          14 * 86400)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The certificate {{ $labels.file }} of {{ $labels.instance }} is about to expire, or has expired.
          action: Replace its files. The node takes them without a restart.
      - alert: QuillpathNodesDown
        expr: avg(up{job="quillpath"}) < 0.97
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Over 3% of the nodes do not answer their scrape.

  - name: quillpath-verified-blocks
    rules:
      - alert: QuillpathBlocksFailingChecks
        expr: >-
          sum(increase(quillpath_worker_failed_checks_total[10m])) > 0
          or sum(increase(quillpath_bridge_damaged_reads_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Workers discarded damaged blocks. Answers stay right, but cost a recompute.
          action: Look for bad memory or disks, and for workers with different block secrets.
      - alert: QuillpathStoreDiskFailing
        expr: >-
          increase(quillpath_store_disk_failures_total[10m]) > 0
          or increase(quillpath_store_damaged_runs_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The disk of store {{ $labels.instance }} is full, failing or damaged.

  # A block of another tenant fails its check like a damaged one, so QuillpathBlocksFailingChecks
  # is the alarm for this promise too. What remains is who may act as a tenant.
  - name: quillpath-tenants
    rules:
      - alert: QuillpathRequestsRejected
        expr: >-
          sum(rate(quillpath_requests_total{outcome="invalid"}[5m]))
          / sum(rate(quillpath_requests_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Over 5% of requests have a wrong key or a bad body.
          action: Check that the tenants file reached every router. Their logs name a bad line.
      - alert: QuillpathEngineNotIsolating
        expr: quillpath_bridge_cache_barred == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The engine behind {{ $labels.instance }} was not shown to keep tenants apart, so nobody may hit its cache.
          action: Run `quillpath status`, which says how to give it an owner.

  - name: quillpath-five-seconds
    rules:
      - alert: QuillpathStreamsUncredited
        expr: quillpath_streams - quillpath_streams_credited > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Router {{ $labels.instance }} has withdrawn credit from linked nodes.
          action: Run `quillpath status` against it to see which, and why.
      - alert: QuillpathIndexLagging
        expr: quillpath_stream_lag_seconds > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Router {{ $labels.instance }} applies events so late that leases will lapse.
          action: Give it more CPU.
      - alert: QuillpathEngineMispredicted
        expr: quillpath_bridge_mismatch_alarm == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The engine behind {{ $labels.instance }} does not hit where routers expect.
          action: Check that the routers have the engine's tokeniser and chat template.

  - name: quillpath-ten-seconds
    rules:
      - alert: QuillpathFirstTokenLate
        expr: sum(increase(quillpath_late_first_tokens_total[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: A prompt of up to 45,000 tokens waited over 10 s for its first token.
      - alert: QuillpathRefusing
        expr: >-
          sum(rate(quillpath_refusals_total{cause!="tenant_limit"}[5m]))
          / sum(rate(quillpath_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 0.1% of requests are refused, apart from those past a tenant's own limit.
          action: The live page shows the cause, and which tenants use most.
      - alert: QuillpathSaturated
        expr: max by (model) (avg_over_time(quillpath_saturation[5m])) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The workers of {{ $labels.model }} are nearly full.
          action: Add workers, unless one tenant or a fall in the hit rate is the cause.
