# Alert rules for nodes that are scraped with job="wakedb" and a label region.
# docs/monitoring.md has the set-up, and docs/operations.md the response to each failure.
groups:
  - name: wakedb-autoscaling
    rules:
      - record: region:wakedb_worker_utilization:avg5m
        expr: avg by (region) (avg_over_time(wakedb_worker_utilization[5m]))

  - name: wakedb-availability
    rules:
      - alert: WakedbNodeDown
        expr: up{job="wakedb"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} does not answer scrapes."
      - alert: WakedbRegionDown
        expr: sum by (region) (up{job="wakedb"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No node of region {{ $labels.region }} answers scrapes."
      - alert: WakedbRegionFailedOver
        expr: sum by (region) (wakedb_failover_primaries) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Region {{ $labels.region }} serves the databases of a dead region."
      - alert: WakedbNodeResigned
        expr: wakedb_resigned == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} has resigned. Its log line node_resigned has the cause."
      - alert: WakedbRequestsRefused
        expr: >
          sum by (region) (rate(wakedb_request_refusals_total[5m]))
          > 0.01 * sum by (region) (rate(wakedb_requests_total[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Region {{ $labels.region }} answers over 1% of its requests with 429 or 503."
      - alert: WakedbUnknownOutcomes
        expr: sum by (region) (rate(wakedb_request_errors_total{code="OUTCOME_UNKNOWN"}[2m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Writes in region {{ $labels.region }} keep ending with 504."
      - alert: WakedbClockAhead
        expr: wakedb_clock_ahead == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} is ahead, so it commits nothing."

  # These counters appear with their first event, which increase() does not count.
  - name: wakedb-data
    rules:
      - alert: WakedbInternalErrors
        expr: >
          (wakedb_request_errors_total{code=~"CORRUPT|INTERNAL"} > 0
            unless wakedb_request_errors_total offset 10m)
          or increase(wakedb_request_errors_total{code=~"CORRUPT|INTERNAL"}[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Node {{ $labels.instance }} has answered {{ $labels.code }}. See request_failed in its log."
      - alert: WakedbDamagedLayers
        expr: >
          (wakedb_layer_errors_total > 0 unless wakedb_layer_errors_total offset 10m)
          or increase(wakedb_layer_errors_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Node {{ $labels.instance }} has found a damaged or missing layer."
      - alert: WakedbSandboxFaults
        expr: >
          (wakedb_sql_traps_total{cause="fault"} > 0 unless wakedb_sql_traps_total offset 10m)
          or increase(wakedb_sql_traps_total{cause="fault"}[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The sandbox of {{ $labels.instance }} has stopped SQLite after a fault."
      - alert: WakedbPrimaryFailures
        expr: rate(wakedb_primary_failures_total[2m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Each {{ $labels.operation }} of some database on {{ $labels.instance }} fails."
      - alert: WakedbJobsStalled
        expr: rate(wakedb_job_step_failures_total[10m]) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A purge or job on {{ $labels.instance }} keeps failing. See wakedb job list."
      - alert: WakedbBackupLagging
        expr: wakedb_backup_lag_seconds > 10
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A backup of {{ $labels.instance }} is behind. Its log has backup_deferred."
      - alert: WakedbCollectionStalled
        expr: rate(wakedb_collection_failures_total[30m]) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Garbage collection on {{ $labels.instance }} keeps failing. See collection_deferred."

  - name: wakedb-store
    rules:
      - alert: WakedbStoreErrors
        expr: >
          sum by (region) (rate(wakedb_store_requests_total{priority=~"commit|query",
            outcome=~"overloaded|timeout|error"}[5m]))
          > 0.01 * sum by (region) (rate(wakedb_store_requests_total{priority=~"commit|query"}[5m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of the store requests of region {{ $labels.region }} fail."
      - alert: WakedbSlowCommits
        expr: histogram_quantile(0.99, sum by (region, le) (rate(wakedb_log_slot_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of log writes in region {{ $labels.region }} is over 1 s."
      - alert: WakedbSlowWakes
        expr: >
          histogram_quantile(0.99, sum by (region, phase, le)
            (rate(wakedb_wake_phase_seconds_bucket{phase=~"manifest|claim"}[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of the wake phase {{ $labels.phase }} in region {{ $labels.region }} is over 1 s."
      - alert: WakedbHeartbeatFailures
        expr: rate(wakedb_heartbeat_failures_total[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} cannot write its heartbeat."
      - alert: WakedbCredentialsNotRenewed
        expr: rate(wakedb_credentials_renewal_failures_total[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Node {{ $labels.instance }} cannot renew its credentials, and fails once they expire."

  - name: wakedb-capacity
    rules:
      - alert: WakedbRegionSaturated
        expr: region:wakedb_worker_utilization:avg5m > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The workers of region {{ $labels.region }} are over 80% busy. Add nodes."
      - alert: WakedbResourceExhausted
        expr: rate(wakedb_refusals_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} refuses requests for lack of {{ $labels.resource }}."
      - alert: WakedbDiskCacheErrors
        expr: rate(wakedb_disk_cache_errors_total[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The cache disk of {{ $labels.instance }} keeps failing."
      - alert: WakedbPeerHandshakeFailures
        expr: rate(wakedb_peer_handshake_failures_total[2m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Node {{ $labels.instance }} refuses a peer for its secret, certificate or buckets."
      - alert: WakedbCertificateExpiring
        expr: wakedb_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.setting }} certificate of {{ $labels.instance }} expires within 7 days."
