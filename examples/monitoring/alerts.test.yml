# Run with `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: the leader's process disappears
    interval: 15s
    input_series:
      - { series: 'curlew_is_leader{job="curlew",instance="n1"}', values: "1 1 stale" }
    alert_rule_test:
      - { eval_time: 15s, alertname: CurlewNoLeader, exp_alerts: [] }
      - eval_time: 1m
        alertname: CurlewNoLeader
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node leads, so every write fails. Restore a majority of the nodes.
  - name: a member that a recovery left out returns, and is sealed
    interval: 1m
    input_series:
      - { series: 'curlew_is_leader{instance="n1"}', values: "1x12" }
      - { series: 'curlew_member_voter{instance="n1",member="n2"}', values: "0x12" }
      - { series: 'curlew_member_voter{instance="n2",member="n2"}', values: "1x12" }
      - { series: 'curlew_is_sealed{instance="n2"}', values: "0 0 1x10" }
    alert_rule_test:
      - { eval_time: 1m, alertname: CurlewNodeSealed, exp_alerts: [] }
      - eval_time: 3m
        alertname: CurlewNodeSealed
        exp_alerts:
          - exp_labels: { severity: critical, instance: n2 }
            exp_annotations:
              summary: n2 is sealed, and may hold writes that the cluster lacks. Its /v1/status names the command to run.
      - eval_time: 11m
        alertname: CurlewMemberNotVoting
        exp_alerts:
          - exp_labels: { severity: warning, member: n2 }
            exp_annotations:
              summary: n2 does not vote, so the cluster keeps fewer copies. Replace, readmit or remove it.
  - name: rejections are ordinary, and overload is not
    interval: 1m
    input_series:
      - { series: 'curlew_calls_total{code="ok"}', values: "0+900x20" }
      - { series: 'curlew_calls_total{code="app"}', values: "0+100x20" }
      - { series: 'curlew_calls_total{code="overloaded"}', values: "0+0x10 100+100x9" }
    alert_rule_test:
      - { eval_time: 10m, alertname: CurlewRefusingCalls, exp_alerts: [] }
      - eval_time: 20m
        alertname: CurlewRefusingCalls
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: More than 1% of the calls are shed or time out.
  - name: the data grows towards its limit
    interval: 1m
    input_series:
      - { series: 'curlew_state_bytes{kind="data"}', values: "0+50x19" }
      - { series: 'curlew_state_bytes{kind="data_limit"}', values: "1000x19" }
    alert_rule_test:
      - { eval_time: 16m, alertname: CurlewDataNearLimit, exp_alerts: [] }
      - eval_time: 19m
        alertname: CurlewDataNearLimit
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The data has passed 80% of its size limit. Delete data, or give the nodes more memory.
  - name: the slower of two clocks sets cluster time, so the other node reports the offset
    interval: 1m
    input_series:
      - { series: 'curlew_clock_offset_seconds{instance="n1"}', values: "-0.02 -0.02 0 0 0" }
      - { series: 'curlew_clock_offset_seconds{instance="n2"}', values: "0.02 0.02 30 30 30" }
    alert_rule_test:
      - { eval_time: 1m, alertname: CurlewClockSkew, exp_alerts: [] }
      - eval_time: 4m
        alertname: CurlewClockSkew
        exp_alerts:
          - exp_labels: { severity: critical, instance: n2 }
            exp_annotations:
              summary: >-
                The clock of n2 differs from cluster time by 30s.
                Check NTP on every node: with two voters, the slower clock can delay tasks and logins.
  - name: the fingerprints of idempotency keys outgrow their budget
    interval: 1m
    input_series:
      - { series: curlew_idempotency_window_seconds, values: "86400x20 7200x20" }
    alert_rule_test:
      - { eval_time: 20m, alertname: CurlewShortIdempotencyWindow, exp_alerts: [] }
      - eval_time: 40m
        alertname: CurlewShortIdempotencyWindow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: An idempotency key can run again after 2h 0m 0s. See docs/reference/limits.md.
  - name: a restore has paused the actions
    interval: 1m
    input_series:
      - { series: curlew_paused_actions, values: "0x5 2x5" }
    alert_rule_test:
      - { eval_time: 5m, alertname: CurlewActionsPaused, exp_alerts: [] }
      - eval_time: 10m
        alertname: CurlewActionsPaused
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: 2 actions are paused and send no requests. See `curlew resume`.
