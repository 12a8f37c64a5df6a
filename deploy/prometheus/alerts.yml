# docs/alerts.md has a section for each alert, under the alert's name.
groups:
  - name: zephyr
    rules:
      - alert: ZephyrRangesUnavailable
        expr: |
          max by (cell) (zephyr_controller_unavailable_ranges) > 0
          or max by (cell) (zephyr_controller_leaderless_ranges) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cell {{ $labels.cell }} has {{ $value }} ranges without a majority or a leader."

      - alert: ZephyrControllerMissing
        expr: |
          count by (cell) (up{job="zephyr", role="store"})
          unless max by (cell) (zephyr_controller_is_leader) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No store runs the controller of cell {{ $labels.cell }}."

      - alert: ZephyrReplicasInconsistent
        expr: max by (cell) (zephyr_controller_inconsistent_ranges) > 0
        labels: {severity: critical}
        annotations:
          summary: "The replicas of {{ $value }} ranges in cell {{ $labels.cell }} have different checksums."

      - alert: ZephyrErrorRateHigh
        expr: |
          sum by (cell) (rate(zephyr_cache_requests_total{code=~"unavailable|deadline_exceeded"}[2m]))
            / sum by (cell) (rate(zephyr_cache_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the requests in cell {{ $labels.cell }} fail."

      - alert: ZephyrStoreReadErrors
        expr: increase(zephyr_store_read_errors_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Store {{ $labels.instance }} cannot read some of its data."

      - alert: ZephyrReplicaDiverged
        expr: zephyr_store_diverged_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "Store {{ $labels.instance }} has committed writes that their range has lost."

      - alert: ZephyrNodeDown
        expr: up{job="zephyr"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} cannot be scraped."

      - alert: ZephyrNodeRestarting
        expr: changes(zephyr_process_start_time_seconds[30m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} restarted {{ $value }} times in 30 minutes."

      - alert: ZephyrRangesUnderReplicated
        # A voter that is too slow for its load is up to date for a moment after each snapshot.
        expr: max by (cell) (max_over_time(zephyr_controller_under_replicated_ranges[1m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} has {{ $value }} ranges with a replica that lags or is on a failed store."

      - alert: ZephyrRangesUnderWitnessed
        expr: max by (cell) (zephyr_controller_under_witnessed_ranges) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} has {{ $value }} ranges with fewer than 3 working witnesses."

      - alert: ZephyrRangesAtRisk
        expr: max by (cell) (zephyr_controller_at_risk_ranges) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one machine or zone would stop {{ $value }} ranges of cell {{ $labels.cell }}."

      - alert: ZephyrShedding
        expr: |
          sum by (cell) (rate(zephyr_cache_shed_total{reason!="account_limit"}[2m]))
            / (sum by (cell) (rate(zephyr_cache_requests_total{code!="resource_exhausted"}[2m])) + sum by (cell) (rate(zephyr_cache_shed_total[2m]))) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} sheds {{ $value | humanizePercentage }} of its requests."

      - alert: ZephyrGetLatencyHigh
        expr: |
          histogram_quantile(0.99,
            sum by (cell, le) (rate(zephyr_cache_request_duration_seconds_bucket{operation="get"}[5m]))) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of Get in cell {{ $labels.cell }} is {{ $value | humanizeDuration }}."

      - alert: ZephyrDiskSpaceLow
        expr: zephyr_store_disk_available_bytes / zephyr_store_disk_capacity_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."

      - alert: ZephyrLogSyncSlow
        expr: histogram_quantile(0.99, rate(zephyr_store_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync time of store {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: ZephyrNodeDegraded
        expr: zephyr_controller_faults > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes in the cell of {{ $labels.instance }} run with the fault {{ $labels.fault }}."

      - alert: ZephyrPositionHoldersSilent
        expr: zephyr_store_position_holders - zephyr_store_silent_position_holders < 4 and zephyr_store_position_holders > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Store {{ $labels.instance }} reaches only {{ $value }} of its five position holders."

      - alert: ZephyrCompactionBehind
        expr: zephyr_store_read_amplification > 20
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A read on store {{ $labels.instance }} consults {{ $value }} sorted runs."

      - alert: ZephyrChangesUnconsumed
        expr: max by (cell) (zephyr_store_change_age_seconds) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The oldest entry of the change queue in cell {{ $labels.cell }} is {{ $value | humanizeDuration }} old."

      # Keep the threshold above the min_age of your collectors.
      - alert: ZephyrGarbageUncollected
        expr: max by (cell) (zephyr_store_garbage_age_seconds) > 8 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The oldest entry of the garbage queue in cell {{ $labels.cell }} is {{ $value | humanizeDuration }} old."

      - alert: ZephyrElectionsFrequent
        expr: sum by (cell) (rate(zephyr_store_elections_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Cell {{ $labels.cell }} has had elections for 15 minutes."

      - alert: ZephyrHandshakesFailing
        expr: rate(zephyr_transport_handshake_failures_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} refuses connections during the handshake."

      - alert: ZephyrCertificateExpiring
        expr: zephyr_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."

      - alert: ZephyrVersionsDiffer
        expr: count(count by (version) (zephyr_go_build_info)) > 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The nodes have run {{ $value }} different versions for 6 hours."
