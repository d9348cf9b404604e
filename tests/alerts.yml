# For `promtool test rules`: a healthy fleet raises nothing, and each fault raises its alert.
rule_files: [../deploy/alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="quillpath"}', values: 1x20}
      - {series: quillpath_requests_in_flight, values: 5x20}
      - {series: 'quillpath_requests_total{outcome="answered"}', values: 0+10000x20}
      - {series: 'quillpath_requests_total{outcome="busy"}', values: 0+1x20}
      - {series: 'quillpath_requests_total{outcome="invalid"}', values: 0+10x20}
      - {series: 'quillpath_requests_total{outcome="failed"}', values: 3x20}
      - {series: quillpath_worker_failed_checks_total, values: 3x20}
      - {series: quillpath_store_damaged_runs_total, values: 3x20}
      - {series: quillpath_streams, values: 24x20}
      - {series: quillpath_streams_credited, values: 24x19 23}
      - {series: quillpath_stream_lag_seconds, values: 0.01x20}
      - {series: 'quillpath_refusals_total{cause="queues"}', values: 0+1x20}
      - {series: 'quillpath_refusals_total{cause="tenant_limit"}', values: 0+500x20}
      - {series: quillpath_health, values: 0x18 1 2}
      - {series: quillpath_misconfigured_workers, values: 0x20}
      - {series: quillpath_tenants_file_bad, values: 0x20}
      - {series: quillpath_unreached_providers, values: 0x16 1x4}
      # A year's certificate with 20 days left, and a day's with 8 hours.
      - {series: 'quillpath_certificate_start_timestamp_seconds{file="year"}', values: -29808000x20}
      - {series: 'quillpath_certificate_expiry_timestamp_seconds{file="year"}', values: 1728000x20}
      - {series: 'quillpath_certificate_start_timestamp_seconds{file="day"}', values: -57600x20}
      - {series: 'quillpath_certificate_expiry_timestamp_seconds{file="day"}', values: 28800x20}
      - {series: 'quillpath_saturation{model="m"}', values: 0.7x17 1.2 1.2 0.7}
      - {series: 'quillpath_bridge_engine_up{instance="serving"}', values: 1x20}
      - {series: 'quillpath_bridge_engine_up{instance="loading"}', values: _x14 0x6}
      # llama.cpp, with an owner.
      - {series: 'quillpath_bridge_salt_check{result="ignored"}', values: 1x20}
      - {series: quillpath_bridge_cache_barred, values: 0x20}
      # Huge prompts may take over 10 s.
      - {series: quillpath_late_first_tokens_total, values: 0x20}
      - {series: quillpath_time_to_first_token_seconds_count, values: 0+10010x20}
      - {series: 'quillpath_time_to_first_token_seconds_bucket{le="10.0"}', values: 0+10000x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 20m, exp_samples: []}

  - name: everything wrong
    interval: 1m
    input_series:
      - {series: 'up{job="quillpath"}', values: 0x20}
      - {series: 'quillpath_requests_total{outcome="answered"}', values: 0+100x20}
      - {series: 'quillpath_requests_total{outcome="busy"}', values: 0+1x20}
      - {series: 'quillpath_requests_total{outcome="invalid"}', values: 0+10x20}
      - {series: 'quillpath_requests_total{outcome="failed"}', values: 0x18 1 1}
      - {series: quillpath_worker_failed_checks_total, values: 0x18 1 1}
      - {series: quillpath_store_damaged_runs_total, values: 0x18 1 1}
      - {series: quillpath_streams, values: 24x20}
      - {series: quillpath_streams_credited, values: 23x20}
      - {series: quillpath_stream_lag_seconds, values: 2x20}
      - {series: quillpath_bridge_mismatch_alarm, values: 1x20}
      - {series: quillpath_late_first_tokens_total, values: 0x18 1 1}
      - {series: 'quillpath_refusals_total{cause="queues"}', values: 0+1x20}
      - {series: quillpath_health, values: 2x20}
      - {series: quillpath_misconfigured_workers, values: 1x20}
      - {series: quillpath_tenants_file_bad, values: 1x20}
      - {series: quillpath_unreached_providers, values: 1x20}
      - {series: 'quillpath_certificate_start_timestamp_seconds{file="year"}', values: -31363200x20}
      - {series: 'quillpath_certificate_expiry_timestamp_seconds{file="year"}', values: 172800x20}
      - {series: 'quillpath_certificate_start_timestamp_seconds{file="day"}', values: -82800x20}
      - {series: 'quillpath_certificate_expiry_timestamp_seconds{file="day"}', values: 3600x20}
      - {series: 'quillpath_saturation{model="m"}', values: 0.9x20}
      - {series: 'quillpath_bridge_engine_up{instance="never"}', values: 0x20}
      - {series: 'quillpath_bridge_engine_up{instance="died"}', values: 1x17 0 0 0}
      - {series: quillpath_bridge_cache_barred, values: 1x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuillpathAnswersFailing"}', value: 1}
          - {labels: '{alertname="QuillpathNoRouter"}', value: 1}
          - {labels: '{alertname="QuillpathNodesDown"}', value: 1}
          - {labels: '{alertname="QuillpathBlocksFailingChecks"}', value: 1}
          - {labels: '{alertname="QuillpathStoreDiskFailing"}', value: 1}
          - {labels: '{alertname="QuillpathRequestsRejected"}', value: 1}
          - {labels: '{alertname="QuillpathStreamsUncredited"}', value: 1}
          - {labels: '{alertname="QuillpathIndexLagging"}', value: 1}
          - {labels: '{alertname="QuillpathEngineMispredicted"}', value: 1}
          - {labels: '{alertname="QuillpathFirstTokenLate"}', value: 1}
          - {labels: '{alertname="QuillpathRefusing"}', value: 1}
          - {labels: '{alertname="QuillpathOutage"}', value: 1}
          - {labels: '{alertname="QuillpathEngineDown"}', value: 1}
          - {labels: '{alertname="QuillpathEngineDied"}', value: 1}
          - {labels: '{alertname="QuillpathTenantsFileBad"}', value: 1}
          - {labels: '{alertname="QuillpathSignInProviderUnreached"}', value: 1}
          - {labels: '{alertname="QuillpathCertificateExpiring"}', value: 2}
          - {labels: '{alertname="QuillpathWorkersMisconfigured"}', value: 1}
          - {labels: '{alertname="QuillpathEngineNotIsolating"}', value: 1}
          - {labels: '{alertname="QuillpathSaturated"}', value: 1}
