# Alerts for one operator's server. Scrape its `monitor` address under the job name "gridlock".
# A missed scrape begins every `for` anew, so the rules that wait for hours go by the last value that was seen.
groups:
  - name: gridlock
    rules:
      - alert: GridlockDown
        expr: up{job="gridlock"} == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: 'The server does not answer. It counts as one of the two that may fail.'
          guide: docs/run-under-systemd.md
      - alert: GridlockKeepsFailing
        expr: resets(up{job="gridlock"}[30m]) >= 3
        labels: { severity: page }
        annotations:
          summary: 'The server has stopped answering three times in half an hour. A run may not fit in its memory.'
          guide: docs/size-a-server.md
      - alert: GridlockNotTakingPart
        expr: gridlock_taking_part == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: 'The server is paused or catching up. Its /health says why.'
          guide: docs/a-paused-run.md
      - alert: GridlockNoServerToSpare
        expr: gridlock_peers < 5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: 'Two or more servers are unreachable. The cooperative pauses at three.'
          guide: docs/failing-servers.md
      - alert: GridlockWorkerNotReady
        expr: gridlock_workers_ready < gridlock_workers
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: 'A worker is not used, so runs take longer and more memory. `gridlock status` says why.'
          guide: docs/shards.md
      - alert: GridlockPeerUnreachable
        expr: last_over_time(gridlock_peers[15m]) == 5
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: 'One server has been unreachable for an hour.'
          guide: docs/failing-servers.md
      - alert: GridlockStillCopying
        expr: last_over_time(gridlock_serving[15m]) == 0 and last_over_time(gridlock_taking_part[15m]) == 1
        for: 6h
        labels: { severity: ticket }
        annotations:
          summary: 'The server still lacks older books or results.'
          guide: docs/replace-a-dead-disk.md
      - alert: GridlockRunLate
        expr: >
          last_over_time(gridlock_open_run[15m]) - last_over_time(gridlock_published_run[15m]) > 1
          and last_over_time(gridlock_open_run[15m]) - last_over_time(gridlock_abandoned_run[15m]) > 1
        for: 8h
        labels: { severity: page }
        annotations:
          summary: 'A run closed eight hours ago and is not published.'
          guide: docs/a-paused-run.md
      - alert: GridlockCutoffMissed
        expr: (gridlock_next_cutoff_timestamp_seconds > 0) < time()
        for: 5m
        labels: { severity: page }
        annotations:
          summary: 'The cutoff has passed and the run is still open. Check the clocks.'
          guide: docs/cutoffs.md
      - alert: GridlockStrikes
        expr: gridlock_run_strikes >= 3
        labels: { severity: ticket }
        annotations:
          summary: 'Three or more committees of the latest run failed.'
          guide: docs/a-suspected-liar.md
      - alert: GridlockDiskFilling
        expr: gridlock_disk_free_bytes / gridlock_disk_size_bytes < 0.15
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: 'Under 15% of the disk is free. A server with a full disk stops.'
          guide: docs/size-a-server.md
      - alert: GridlockDiskFullWithinADay
        expr: gridlock_disk_free_bytes < gridlock_disk_day_bytes
        for: 10m
        labels: { severity: page }
        annotations:
          summary: 'One more day may fill the disk, which stops the server. Enlarge it now, and erase nothing in data/.'
          guide: docs/size-a-server.md
      - alert: GridlockRunFull
        expr: increase(gridlock_refusals_total{reason="run_full"}[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: 'Books are refused because the charter''s limits are reached.'
          guide: docs/size-a-server.md
      - alert: GridlockOverloaded
        expr: rate(gridlock_refusals_total{reason="busy"}[5m]) > 10
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: 'Many requests are refused as too frequent.'
          guide: docs/resources/README.md
      - alert: GridlockSavingSlow
        expr: histogram_quantile(0.99, rate(gridlock_answer_seconds_bucket{request="save"}[5m])) > 2
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: 'Over 1% of books wait more than 2 s for a receipt.'
          guide: docs/size-a-server.md
