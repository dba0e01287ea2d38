# Example Prometheus alert rules. They expect one cluster's nodes and gateways in the job `curlew`, and
# need no token. docs/operations/monitoring.md describes the metrics.
groups:
  - name: curlew
    rules:
      - alert: CurlewNoLeader
        expr: (max(curlew_is_leader{job="curlew"}) or vector(0)) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: No node leads, so every write fails. Restore a majority of the nodes.
      - alert: CurlewProcessDown
        expr: up{job="curlew"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: CurlewNotReady
        expr: curlew_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /v1/status gives the reason."
      - alert: CurlewNodeSealed
        expr: curlew_is_sealed == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is sealed, and may hold writes that the cluster lacks. Its /v1/status names the command to run."
      - alert: CurlewMemberNotVoting
        expr: min by (member) (curlew_member_voter and on (instance) curlew_is_leader == 1) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} does not vote, so the cluster keeps fewer copies. Replace, readmit or remove it."
      - alert: CurlewFrequentElections
        expr: max(increase(curlew_elections_total[10m])) > 3
        labels: { severity: warning }
        annotations:
          summary: The leader keeps changing. Check the disks, the network and --election-timeout-ms.
      - alert: CurlewMemberLagging
        expr: max by (member) (curlew_member_lag_records) > 50000
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is {{ $value }} records behind."
      - alert: CurlewClockSkew
        expr: abs(curlew_clock_offset_seconds) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            The clock of {{ $labels.instance }} differs from cluster time by {{ $value | humanizeDuration }}.
            Check NTP on every node: with two voters, the slower clock can delay tasks and logins.
      - alert: CurlewCompilerMismatch
        expr: curlew_compiler_rechecks_total{result="different"} > 0
        labels: { severity: critical }
        annotations:
          summary: >-
            Compiled code and QuickJS differed on {{ $labels.instance }}, so a call may have committed wrong data.
            Its log names the export and the seq. Restart every node with --no-compile.
      - alert: CurlewDiskFull
        expr: increase(curlew_disk_full_errors_total[1m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its log. Free disk space."
      - alert: CurlewDataNearLimit
        expr: max(curlew_state_bytes{kind="data"}) > 0.8 * min(curlew_state_bytes{kind="data_limit"})
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The data has passed 80% of its size limit. Delete data, or give the nodes more memory.
      - alert: CurlewStorageFull
        expr: sum by (code) (increase(curlew_calls_total{code=~"storage_full|result_storage_full"}[5m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Calls are rejected with {{ $labels.code }}. See docs/reference/limits.md."
      - alert: CurlewShortIdempotencyWindow
        expr: min(curlew_idempotency_window_seconds) < 86400
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "An idempotency key can run again after {{ $value | humanizeDuration }}. See docs/reference/limits.md."
      - alert: CurlewSlowDisk
        expr: histogram_quantile(0.99, rate(curlew_stage_duration_seconds_bucket{stage="sync"}[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "1% of the syncs on {{ $labels.instance }} take more than 50 ms."
      - alert: CurlewCheckpointsFailing
        expr: increase(curlew_checkpoint_failures_total[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot write a checkpoint, so its log grows."
      - alert: CurlewSlowCalls
        expr: histogram_quantile(0.99, sum by (kind, le) (rate(curlew_call_duration_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "1% of the calls of kind {{ $labels.kind }} take more than 100 ms."
      - alert: CurlewRefusingCalls
        expr: |
          sum(rate(curlew_calls_total{code=~"overloaded|unavailable|outcome_unknown"}[5m]))
            / sum(rate(curlew_calls_total[5m])) > 0.01
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: More than 1% of the calls are shed or time out.
      - alert: CurlewTasksLate
        expr: min(curlew_task_overdue_seconds) > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The oldest pending task is {{ $value | humanizeDuration }} overdue."
      - alert: CurlewTasksFailed
        expr: max(curlew_tasks{state="failed"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} tasks have used up their attempts. See `curlew task list --failed`."
      - alert: CurlewActionsPaused
        expr: max(curlew_paused_actions) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} actions are paused and send no requests. See `curlew resume`."
      - alert: CurlewSlowListeners
        expr: curlew_stalled_connections > 100 and curlew_stalled_connections > 0.05 * curlew_connections
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "More than 5% of the clients of {{ $labels.instance }} do not read their sockets."
      - alert: CurlewDescriptorsExhausted
        expr: process_open_fds{job="curlew"} > 0.9 * process_max_fds{job="curlew"}
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} uses 90% of its file descriptors."
