# Prometheus alert rules. Scrape /metrics of every member as the job "bulkhead", and /metrics/cluster of
# two nodes as "bulkhead-cluster". If one Prometheus watches several clusters, label their targets with "cluster".
groups:
  - name: bulkhead
    rules:
      - alert: BulkheadNotServing
        # A node that cannot reach the catalog fails the scrape, and so reports no 0.
        expr: >-
          max by (cluster) (bulkhead_cluster_serving) == 0
          or max by (cluster) (up{job="bulkhead-cluster"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The catalog or a shard has no majority. Run `bulkhead status`.

      - alert: BulkheadCannotLoseAMember
        expr: max by (cluster) (bulkhead_cluster_safe_to_restart) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A member is down or catching up, or a shard is moving. Restart no other member.

      - alert: BulkheadMemberDown
        expr: up{job="bulkhead"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: BulkheadOverloaded
        expr: rate(bulkhead_admission_refused_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is offered more {{ $labels.queue }} than the cluster carries. Send fewer, or add nodes."

      - alert: BulkheadJobFailed
        # It fires for a day, or until a job of the same kind succeeds on that table. A batch does not make up for a night.
        expr: >-
          (
            max by (cluster, table, kind) (bulkhead_job_last_ended_timestamp_seconds{state="failed"}) > time() - 24 * 3600
            unless
            max by (cluster, table, kind) (bulkhead_job_last_ended_timestamp_seconds{state="succeeded"})
            > max by (cluster, table, kind) (bulkhead_job_last_ended_timestamp_seconds{state="failed"})
          ) or max without (class) (
            max by (cluster, table, kind, class) (bulkhead_night_last_ended_timestamp_seconds{state="failed"}) > time() - 24 * 3600
            unless
            max by (cluster, table, kind, class) (bulkhead_night_last_ended_timestamp_seconds{state="succeeded"})
            > max by (cluster, table, kind, class) (bulkhead_night_last_ended_timestamp_seconds{state="failed"})
          )
        labels: {severity: warning}
        annotations:
          summary: The latest {{ $labels.kind }} job of {{ $labels.table }} failed. Run SHOW IMPORT JOBS.

      - alert: BulkheadNightMissing
        # A table counts as nightly if imports ended on three different days of the last week. Nights count apart from batches.
        expr: >-
          (
            time() - max by (cluster, table) (bulkhead_job_last_ended_timestamp_seconds{kind="import", state="succeeded"}) > 26 * 3600
            and
            changes(max by (cluster, table) (bulkhead_job_last_ended_timestamp_seconds{kind="import", state="succeeded"})[7d:1d]) >= 2
          ) or max without (class) (
            time() - max by (cluster, table, class) (bulkhead_night_last_ended_timestamp_seconds{state="succeeded"}) > 26 * 3600
            and
            changes(max by (cluster, table, class) (bulkhead_night_last_ended_timestamp_seconds{state="succeeded"})[7d:1d]) >= 2
          )
        labels: {severity: warning}
        annotations:
          summary: No nightly import into {{ $labels.table }} has succeeded for 26 hours.

      - alert: BulkheadBackupMissing
        expr: >-
          time() - max by (cluster) (bulkhead_job_last_ended_timestamp_seconds{kind="backup", state="succeeded"}) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: No backup has succeeded for 26 hours.

      - alert: BulkheadTaskStuck
        # A changefeed's lag includes its every_seconds. One that makes no progress is failing.
        expr: >-
          (max by (cluster, kind, task) (bulkhead_task_failing) == 1 or max by (cluster, kind, task) (bulkhead_task_lag_seconds{kind!="changefeed"}) > 600)
          unless max by (cluster, kind, task) (bulkhead_task_paused) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.kind }} {{ $labels.task }} has an error, or is behind. Run `bulkhead {{ $labels.kind }}s {{ $labels.task }}`.

      - alert: BulkheadDiskFilling
        expr: predict_linear(bulkhead_disk_free_bytes[3d], 7 * 24 * 3600) < 0 and bulkhead_disk_free_bytes offset 1d
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} will be full within a week.

      - alert: BulkheadDiskFull
        expr: bulkhead_disk_free_bytes < 2 ^ 30
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has under 1 GiB free. Imports stop at 512 MiB."

      - alert: BulkheadDataDamaged
        expr: bulkhead_store_damaged > 0 or bulkhead_scrub_disputes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has a damaged file, or replicas that differ. Run `bulkhead status`."

      - alert: BulkheadStoreRebuilt
        expr: increase(bulkhead_store_rebuilds_total[1d]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damage and rebuilt its store. Check its disk."

      - alert: BulkheadScrubLate
        # Twice the default scrub_interval_seconds. The value is 0 until a node's first pass ends.
        expr: >-
          time() - (bulkhead_scrub_finished_timestamp_seconds > 0
          or process_start_time_seconds and bulkhead_scrub_finished_timestamp_seconds) > 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: The data of {{ $labels.instance }} has not been checked for two weeks.
