# Prometheus alerting rules. Add this file to `rule_files`, and give each cluster a job of its own.
# They need the labels of `bodega monitoring serve`; see docs/monitoring.md.
groups:
  - name: bodega
    rules:
      # For hourly backups. The timestamp of a run without a backup is 0, so that run alerts too.
      - alert: BodegaRestorePointTooOld
        expr: time() - max by (job) (bodega_group_restore_point_timestamp_seconds) > 2 * 3600
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job }} has no recent restore point. Check the output of `bodega backup`."

      # A Prometheus that starts while the exporter is down has no targets, and so no `up` series.
      - alert: BodegaExporterDown
        expr: up{instance="bodega-exporter"} == 0 or absent(up{instance="bodega-exporter"})
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "A cluster is not monitored. Start `bodega monitoring serve`."

      - alert: BodegaSiteLost
        expr: max by (job, zone) (up{zone!=""}) == 0 and on (job) up{instance="bodega-exporter"} == 1
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.job }}: no process in zone {{ $labels.zone }} answers. Run `bodega status`."

      - alert: BodegaProcessDown
        expr: |
          up == 0
          and on (job) up{instance="bodega-exporter"} == 1
          unless on (job, zone) max by (job, zone) (up{zone!=""}) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job }}: {{ $labels.instance }} does not answer. Run `bodega status`."

      - alert: BodegaGroupWithoutLeader
        expr: max by (job, group) (bodega_group_raft_is_leader) == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.job }}: {{ $labels.group }} has no leader. Run `bodega status`."

      # A follower that is cut off learns of no new version, so its lag grows.
      - alert: BodegaAggregatorLate
        expr: max by (job) (bodega_group_aggregation_lag_seconds and bodega_group_raft_is_leader == 1) > 120
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job }}: a model version is {{ $value | humanizeDuration }} overdue. Run `bodega status`."

      # Six hours average out merges and pending updates. A trend needs an hour of samples, and a removed node has none.
      - alert: BodegaDiskFillsWithinADay
        expr: |
          min by (job, node) (
            predict_linear(bodega_free_disk_bytes[6h], 24 * 3600) < 0 and bodega_free_disk_bytes offset 1h
            and bodega_free_disk_bytes
          )
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job }}: the disk of {{ $labels.node }} will be full within a day."

      # Servers refuse work before their disk is full, which ends the trend of the previous rule.
      - alert: BodegaDiskAlmostFull
        expr: min by (job, node) (bodega_free_disk_bytes) < 2 * 2^30
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.job }}: {{ $labels.node }} has {{ $value | humanize1024 }}B of disk space left."

      - alert: BodegaCertificateExpiring
        expr: bodega_certificate_expiry_unix_time - time() < 14 * 24 * 3600
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.job }}: the certificate of {{ $labels.instance }} expires within 14 days."
