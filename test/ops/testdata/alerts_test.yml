rule_files: [../../../deploy/alerts.yml]
evaluation_interval: 5m
tests:
  - name: a member goes, and then the majority
    interval: 5m
    input_series:
      - {series: 'up{job="bulkhead"}', values: 1 0x20}
      - {series: 'bulkhead_cluster_safe_to_restart', values: 1 0x20}
      - {series: 'bulkhead_cluster_serving', values: 1x10 0x10}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 10m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadMemberDown"}', value: 1}
      - eval_time: 60m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadMemberDown"}', value: 1}
          - {labels: '{alertname="BulkheadCannotLoseAMember"}', value: 1}
          - {labels: '{alertname="BulkheadNotServing"}', value: 1}

  - name: no node can reach the catalog
    interval: 5m
    input_series:
      - {series: 'up{job="bulkhead-cluster",instance="a"}', values: 0x9}
      - {series: 'up{job="bulkhead-cluster",instance="b"}', values: 1x4 0x4}
    promql_expr_test:
      - eval_time: 20m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 30m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadNotServing"}', value: 1}

  - name: a task that fails or lags, unless it is paused
    interval: 5m
    input_series:
      - {series: 'bulkhead_task_failing{task="failing"}', values: 1x3}
      - {series: 'bulkhead_task_failing{task="paused"}', values: 1x3}
      - {series: 'bulkhead_task_paused{task="paused"}', values: 1x3}
      - {series: 'bulkhead_task_lag_seconds{task="late"}', values: 700x3}
      - {series: 'bulkhead_task_lag_seconds{task="prompt"}', values: 2x3}
    promql_expr_test:
      - eval_time: 10m
        expr: count by (alertname, task) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadTaskStuck", task="failing"}', value: 1}
          - {labels: '{alertname="BulkheadTaskStuck", task="late"}', value: 1}

  - name: a failure counts until a later success
    interval: 5m
    input_series:
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="mended",kind="import",state="failed"}', values: 20x2}
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="mended",kind="import",state="succeeded"}', values: 30x2}
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="broken",kind="import",state="failed"}', values: 20x2}
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="broken",kind="import",state="succeeded"}', values: 10x2}
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="new",kind="import",state="failed"}', values: 20x2}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadJobFailed",table="broken"}', value: 1}
          - {labels: '{alertname="BulkheadJobFailed",table="new"}', value: 1}

  - name: a batch does not make up for a failed night
    interval: 5m
    input_series:
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="t",kind="import",state="failed"}', values: 20x2}
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="t",kind="import",state="succeeded"}', values: 30 30 400}
      - {series: 'bulkhead_night_last_ended_timestamp_seconds{table="t",kind="import",state="failed",class="bulk"}', values: 20x2}
      - {series: 'bulkhead_night_last_ended_timestamp_seconds{table="t",kind="import",state="succeeded",class="bulk"}', values: 10 10 400}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadJobFailed",table="t"}', value: 1}
      - eval_time: 10m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []

  - name: a night is missed while batches go on
    interval: 5m
    input_series:
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="t",kind="import",state="succeeded"}', values: 0+300x1200}
      - {series: 'bulkhead_night_last_ended_timestamp_seconds{table="t",kind="import",state="succeeded",class="bulk"}', values: 0x287 86400x287 172800x600}
      - {series: 'bulkhead_night_last_ended_timestamp_seconds{table="t",kind="import",state="succeeded",class="large"}', values: 0x287 86400x287 172800x600}
    promql_expr_test:
      - eval_time: 73h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 75h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadNightMissing",table="t"}', value: 1}

  - name: only a nightly table is missed
    interval: 5m
    input_series:
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="nightly",kind="import",state="succeeded"}', values: 0x287 86400x287 172800x600}
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="once",kind="import",state="succeeded"}', values: 0x1200}
    promql_expr_test:
      - eval_time: 73h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 75h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadNightMissing",table="nightly"}', value: 1}

  - name: backups stop
    interval: 5m
    input_series:
      - {series: 'bulkhead_job_last_ended_timestamp_seconds{table="freight.*",kind="backup",state="succeeded"}', values: 3600x400}
    promql_expr_test:
      - eval_time: 26h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 28h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadBackupMissing"}', value: 1}

  - name: a disk fills in five days
    interval: 5m
    input_series:
      - {series: 'bulkhead_disk_free_bytes', values: 144000000000-100000000x1440}
    promql_expr_test:
      - eval_time: 12h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 48h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadDiskFilling"}', value: 1}
      - eval_time: 120h
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadDiskFilling"}', value: 1}
          - {labels: '{alertname="BulkheadDiskFull"}', value: 1}

  - name: damage is found and repaired
    interval: 5m
    input_series:
      - {series: 'bulkhead_store_damaged', values: 0 1 0}
      - {series: 'bulkhead_store_rebuilds_total', values: 0 0 1}
    promql_expr_test:
      - eval_time: 0m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 5m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadDataDamaged"}', value: 1}
      - eval_time: 10m
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadStoreRebuilt"}', value: 1}

  - name: a scrub is late, and a new node is not
    interval: 5m
    input_series:
      - {series: 'bulkhead_scrub_finished_timestamp_seconds{instance="old"}', values: 1x4400}
      - {series: 'bulkhead_scrub_finished_timestamp_seconds{instance="new"}', values: 0x4400}
    promql_expr_test:
      - eval_time: 13d
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 15d
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadScrubLate"}', value: 1}

  - name: a first scrub never ends
    interval: 5m
    input_series:
      - {series: 'bulkhead_scrub_finished_timestamp_seconds{instance="node"}', values: 0x4400}
      - {series: 'process_start_time_seconds{instance="node"}', values: 1x4400}
      - {series: 'process_start_time_seconds{instance="meta"}', values: 1x4400}
    promql_expr_test:
      - eval_time: 15d
        expr: count by (alertname, table) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="BulkheadScrubLate"}', value: 1}
