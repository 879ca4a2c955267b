# promtool test rules packaging/prometheus/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy night with one strike
    interval: 1m
    input_series:
      - { series: 'up{job="gridlock"}', values: '1x90' }
      - { series: 'gridlock_taking_part', values: '1x10 0 1x80' }
      - { series: 'gridlock_peers', values: '6x10 5x20 6x60' }
      - { series: 'gridlock_open_run', values: '7x10 8x80' }
      - { series: 'gridlock_published_run', values: '6x45 7x45' }
      - { series: 'gridlock_abandoned_run', values: '0x90' }
      - { series: 'gridlock_run_strikes', values: '1x90' }
      - { series: 'gridlock_next_cutoff_timestamp_seconds', values: '600x10 87000x80' }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: []
      - expr: *firing
        eval_time: 45m
        exp_samples: []
      - expr: *firing
        eval_time: 90m
        exp_samples: []
  - name: a dead server
    interval: 1m
    input_series:
      - { series: 'up{job="gridlock"}', values: '1 0x5' }
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: []
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="GridlockDown"}', value: 1 }
  - name: a dead worker
    interval: 1m
    input_series:
      - { series: 'gridlock_workers', values: '3x30' }
      - { series: 'gridlock_workers_ready', values: '3x5 2x25' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="GridlockWorkerNotReady"}', value: 1 }
  - name: one peer goes, then three
    interval: 1m
    input_series:
      - { series: 'gridlock_peers', values: '5x70 3x10' }
      - { series: 'gridlock_taking_part', values: '1x70 0x10' }
    promql_expr_test:
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="GridlockPeerUnreachable"}', value: 1 }
      - expr: *firing
        eval_time: 80m
        exp_samples:
          - { labels: '{alertname="GridlockNoServerToSpare"}', value: 1 }
          - { labels: '{alertname="GridlockNotTakingPart"}', value: 1 }
  - name: a rebuild that does not end
    interval: 1m
    input_series:
      - { series: 'gridlock_serving', values: '0x400' }
      - { series: 'gridlock_taking_part', values: '1x400' }
    promql_expr_test:
      - expr: *firing
        eval_time: 5h
        exp_samples: []
      - expr: *firing
        eval_time: 370m
        exp_samples:
          - { labels: '{alertname="GridlockStillCopying"}', value: 1 }
  - name: a late run, until it is abandoned
    interval: 1m
    input_series:
      - { series: 'gridlock_open_run', values: '8x500' }
      - { series: 'gridlock_published_run', values: '6x500' }
      - { series: 'gridlock_abandoned_run', values: '0x490 7x10' }
      - { series: 'gridlock_run_strikes', values: '0x460 4x30 0x10' }
    promql_expr_test:
      - expr: *firing
        eval_time: 485m
        exp_samples:
          - { labels: '{alertname="GridlockRunLate"}', value: 1 }
          - { labels: '{alertname="GridlockStrikes"}', value: 1 }
      - expr: *firing
        eval_time: 495m
        exp_samples: []
  - name: a missed cutoff, and a cooperative without cutoffs
    interval: 1m
    input_series:
      - { series: 'gridlock_next_cutoff_timestamp_seconds{instance="a"}', values: '60x10' }
      - { series: 'gridlock_next_cutoff_timestamp_seconds{instance="b"}', values: '0x10' }
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="GridlockCutoffMissed"}', value: 1 }
  - name: too many books
    interval: 1m
    input_series:
      - { series: 'gridlock_disk_free_bytes', values: '10x30' }
      - { series: 'gridlock_disk_size_bytes', values: '100x30' }
      - { series: 'gridlock_refusals_total{reason="run_full"}', values: '0x20 1x10' }
      - { series: 'gridlock_refusals_total{reason="busy"}', values: '0+6000x30' }
      - { series: 'gridlock_answer_seconds_bucket{request="save",le="2.0"}', values: '0+90x30' }
      - { series: 'gridlock_answer_seconds_bucket{request="save",le="5.0"}', values: '0+100x30' }
      - { series: 'gridlock_answer_seconds_bucket{request="save",le="+Inf"}', values: '0+100x30' }
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="GridlockDiskFilling"}', value: 1 }
          - { labels: '{alertname="GridlockOverloaded"}', value: 1 }
          - { labels: '{alertname="GridlockRunFull"}', value: 1 }
          - { labels: '{alertname="GridlockSavingSlow"}', value: 1 }
  - name: a disk that is half empty, and too small for a day
    interval: 1m
    input_series:
      - { series: 'gridlock_disk_size_bytes', values: '100x40' }
      - { series: 'gridlock_disk_free_bytes', values: '50x40' }
      - { series: 'gridlock_disk_day_bytes', values: '50x20 51x19' }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="GridlockDiskFullWithinADay"}', value: 1 }
  - name: a late run that keeps killing the server
    interval: 1m
    input_series:
      - { series: 'up{job="gridlock"}', values: '1x469 0 1 0 1 0 1x20' }
      - { series: 'gridlock_open_run', values: '8x469 stale 8 stale 8 stale 8x20' }
      - { series: 'gridlock_published_run', values: '6x469 stale 6 stale 6 stale 6x20' }
      - { series: 'gridlock_abandoned_run', values: '0x469 stale 0 stale 0 stale 0x20' }
    promql_expr_test:
      - expr: *firing
        eval_time: 473m
        exp_samples: []
      - expr: *firing
        eval_time: 485m
        exp_samples:
          - { labels: '{alertname="GridlockKeepsFailing"}', value: 1 }
          - { labels: '{alertname="GridlockRunLate"}', value: 1 }
