# Prometheus alerting rules. Add this file to `rule_files`, and give each cluster a job of its own.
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
