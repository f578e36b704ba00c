# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s

tests:
  - name: replicas die one after another, and take their metrics with them
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhouse-replica", instance="a"}', values: 1x9 0x30}
      - {series: 'up{job="tallyhouse-replica", instance="b"}', values: 1x19 0x20}
      - {series: 'up{job="tallyhouse-replica", instance="c"}', values: 1x19 0x20}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", instance="a"}', values: 1x9 stale}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", instance="b"}', values: 1x19 stale}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", instance="c"}', values: 1x19 stale}
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TallyhouseNoSpareVoter"}', value: 1}
          - {labels: '{alertname="TallyhouseReplicaNotVoting"}', value: 1}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TallyhouseNoMajority"}', value: 1}
          - {labels: '{alertname="TallyhouseReplicaNotVoting"}', value: 3}

  - name: a spare replaces a voter, which returns as a follower, and then the former spare dies
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhouse-replica", instance="a"}', values: 0x9 1x20}
      - {series: 'up{job="tallyhouse-replica", instance="b"}', values: 1x30}
      - {series: 'up{job="tallyhouse-replica", instance="c"}', values: 1x30}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", instance="a"}', values: _x10 1x20}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", instance="b"}', values: 1x30}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", instance="c"}', values: 1x30}
      - {series: 'tallyhouse_ready{job="tallyhouse-follower", instance="x"}', values: 1x19 stale}
      - {series: 'tallyhouse_replicas{job="tallyhouse-replica", instance="b"}', values: 3x30}
      - {series: 'tallyhouse_build_info{job="tallyhouse-replica", instance="a", kind="follower"}', values: _x10 1x20}
      - {series: 'tallyhouse_build_info{job="tallyhouse-follower", instance="x", kind="follower"}', values: 1x4 stale}
    promql_expr_test:
      - {expr: &margin sum(tallyhouse:spare_voters), eval_time: 4m, exp_samples: [{labels: '{}', value: 0}]}
      - {expr: *margin, eval_time: 9m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *margin, eval_time: 19m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: *margin, eval_time: 29m, exp_samples: [{labels: '{}', value: 0}]}

  - name: a follower falls behind
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhouse-follower", instance="x"}', values: 1x20}
      - {series: 'tallyhouse_ready{job="tallyhouse-follower", instance="x"}', values: 1x9 0x10}
    promql_expr_test:
      - expr: &follower count(ALERTS{alertstate="firing", alertname="TallyhouseFollowerNotReady"})
        eval_time: 9m
        exp_samples: []
      - expr: *follower
        eval_time: 19m
        exp_samples: [{labels: '{}', value: 1}]

  - name: errors are misses, however quick the answers are
    interval: 15s
    input_series:
      - {series: 'tallyhouse_command_duration_seconds_bucket{le="0.02"}', values: 0+1000x80}
      - {series: tallyhouse_command_duration_seconds_count, values: 0+1000x80}
      - {series: 'tallyhouse_commands_failed_total{reason="oom"}', values: 0x40 0+10x39}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TallyhouseMissingDeadlines"}', value: 1}
          - {labels: '{alertname="TallyhouseRefusingNewKeys"}', value: 1}

  - name: a disk turns slow, beside cores that are short for a minute
    interval: 15s
    input_series:
      - {series: 'tallyhouse_slow{instance="a", part="disk"}', values: 0x40 1x39}
      - {series: 'tallyhouse_slow{instance="b", part="cores"}', values: 0x28 1x4 0x46}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="TallyhouseReplicaIsSlow"}', value: 1}

  - name: a stall and a wrong clock, beside a catch-up and a clock that is nearly right
    interval: 15s
    input_series:
      - {series: 'tallyhouse_not_ready{instance="a", reason="log_full"}', values: 0x40 1x39}
      - {series: 'tallyhouse_not_ready{instance="b", reason="behind"}', values: 1x80}
      - {series: 'tallyhouse_clock_offset_seconds{instance="a"}', values: 0x40 -3600x39}
      - {series: 'tallyhouse_clock_offset_seconds{instance="b"}', values: 0.05x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="TallyhouseWritesStalled"}', value: 1}
          - {labels: '{alertname="TallyhouseClockIsOff"}', value: 1}

  - name: one replica's merge, scrub and disk fail, while another's are only busy
    interval: 1m
    input_series:
      - {series: 'tallyhouse_merge_backlog_ratio{instance="a"}', values: 0.5x10 0.95x30}
      - {series: 'tallyhouse_merge_backlog_ratio{instance="b"}', values: 0.8x40}
      - {series: 'tallyhouse_scrub_age_seconds{instance="a"}', values: 10200+60x40}
      - {series: 'tallyhouse_scrub_age_seconds{instance="b"}', values: 3600+60x40}
      - {series: 'tallyhouse_scrub_period_seconds{instance="a"}', values: 3600x40}
      - {series: 'tallyhouse_scrub_period_seconds{instance="b"}', values: 3600x40}
      - {series: 'tallyhouse_repairs_total{instance="a"}', values: 0x10 1x30}
      - {series: 'tallyhouse_repairs_total{instance="b"}', values: 2x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TallyhouseMergesFallBehind"}', value: 1}
          - {labels: '{alertname="TallyhouseScrubIsLate"}', value: 1}
          - {labels: '{alertname="TallyhouseRepairedDamage"}', value: 1}

  - name: certificates with 2 days, 20 days and a year left, and a process without one; then the first is renewed
    interval: 1m
    input_series:
      - {series: 'tallyhouse_certificate_expiry_timestamp_seconds{instance="a", certificate="own"}', values: 172800x20 31536000x20}
      - {series: 'tallyhouse_certificate_expiry_timestamp_seconds{instance="b", certificate="authority"}', values: 1728000x40}
      - {series: 'tallyhouse_certificate_expiry_timestamp_seconds{instance="b", certificate="own"}', values: 31536000x40}
      - {series: 'tallyhouse_certificate_expiry_timestamp_seconds{instance="c", certificate="own"}', values: Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TallyhouseCertificateEndsSoon"}', value: 2}
          - {labels: '{alertname="TallyhouseCertificateEndsNow"}', value: 1}
      - expr: *firing
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TallyhouseCertificateEndsSoon"}', value: 1}

  - name: one tenant nears its share on one replica, one is only counted, and then the shares are raised too far
    interval: 1m
    input_series:
      - {series: 'tallyhouse_tenant_used_bytes{instance="a", tenant="acme"}', values: 80x10 90x40}
      - {series: 'tallyhouse_tenant_used_bytes{instance="b", tenant="acme"}', values: 80x50}
      - {series: 'tallyhouse_tenant_share_bytes{instance="a", tenant="acme"}', values: 100x25 1000x25}
      - {series: 'tallyhouse_tenant_share_bytes{instance="b", tenant="acme"}', values: 100x25 1000x25}
      - {series: 'tallyhouse_tenant_used_bytes{instance="a", tenant="globex"}', values: 5000x50}
      - {series: 'tallyhouse_shares_overbooked{instance="a"}', values: 0x25 1x25}
      - {series: 'tallyhouse_shares_overbooked{instance="b"}', values: 0x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: []
      - expr: *firing
        eval_time: 35m
        exp_samples: []
      - expr: *firing
        eval_time: 37m
        exp_samples:
          - {labels: '{alertname="TallyhouseSharesOverbooked"}', value: 1}
    alert_rule_test:
      - alertname: TallyhouseTenantNearlyFull
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: ticket, tenant: acme}
            exp_annotations:
              summary: The tenant acme has used 90% of its share.
              runbook: docs/operating/runbook.md#tallyhousetenantnearlyfull

  - name: a replica runs short of room and keeps restarting, and an edge has bad rules
    interval: 1m
    input_series:
      - {series: 'tallyhouse_fullness_ratio{instance="a"}', values: 0.8x10 0.9x20}
      - {series: 'tallyhouse_refusing{instance="a", what="new_sessions"}', values: 0x10 1x20}
      - {series: 'tallyhouse_unsaved_log_bytes{instance="a"}', values: 80x10 95x20}
      - {series: 'tallyhouse_max_unsaved_log_bytes{instance="a"}', values: 100x30}
      - {series: 'tallyhouse_incarnation{instance="a"}', values: 1x5 2x4 3+1x20}
      - {series: 'tallyhouse_envoy_rules_refused{instance="e"}', values: 0x10 1x20}
      - {series: 'tallyhouse_envoy_reports_lost_total{instance="e",reason="no_room"}', values: 0x10 1+1x20}
      - {series: 'tallyhouse_envoy_reports_waiting{instance="e"}', values: 0x10 7x20}
      - {series: 'tallyhouse_envoy_unknown_fields_total{instance="e"}', values: 0x10 1+1x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TallyhouseUsageLost"}', value: 1}
          - {labels: '{alertname="TallyhouseUsageWaiting"}', value: 1}
          - {labels: '{alertname="TallyhouseUnknownEnvoyField"}', value: 1}
          - {labels: '{alertname="TallyhouseNearlyFull"}', value: 1}
          - {labels: '{alertname="TallyhouseRefusingNewSessions"}', value: 1}
          - {labels: '{alertname="TallyhouseCheckpointsFallBehind"}', value: 1}
          - {labels: '{alertname="TallyhouseRestarting"}', value: 1}
          - {labels: '{alertname="TallyhouseRulesRefused"}', value: 1}

  - name: an edge and a replica return after two hours, and count a loss and a repair at their starts
    interval: 1m
    input_series:
      - {series: 'tallyhouse_envoy_reports_lost_total{instance="e",reason="stopped"}', values: 0x5 stale _x120 20x80}
      - {series: 'tallyhouse_repairs_total{instance="a"}', values: 0x5 stale _x120 1x80}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x5 stale _x120 7600x80}
    promql_expr_test:
      - expr: *firing
        eval_time: 130m
        exp_samples:
          - {labels: '{alertname="TallyhouseUsageLost"}', value: 1}
          - {labels: '{alertname="TallyhouseRepairedDamage"}', value: 1}
      - expr: *firing
        eval_time: 200m
        exp_samples: []

  - name: an edge restarts, and at once counts as many losses as its last process had
    interval: 1m
    input_series:
      - {series: 'tallyhouse_envoy_reports_lost_total{instance="e",reason="unknown"}', values: 3x40}
      - {series: 'process_start_time_seconds{instance="e"}', values: 1x20 2x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TallyhouseUsageLost"}', value: 1}

  - name: a stranger calls now and then, and then Envoy's secret is wrong
    interval: 15s
    input_series:
      - {series: 'tallyhouse_envoy_calls_total{instance="e",answer="OK"}', values: 0+1000x40 40000x40}
      - {series: 'tallyhouse_envoy_calls_total{instance="e",answer="Unauthenticated"}', values: 0+1x40 1040+1000x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 14m
        exp_samples:
          - {labels: '{alertname="TallyhouseEnvoyShutOut"}', value: 1}

  - name: an edge fails one command in 10,000, and then one in 100
    interval: 15s
    input_series:
      - {series: 'tallyhouse_edge_commands_total{instance="e"}', values: 0+10000x80}
      - {series: 'tallyhouse_edge_commands_failed_total{instance="e"}', values: 0+1x40 140+100x40}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: []
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="TallyhouseEdgeShedding"}', value: 1}

  - name: one of three groups is down
    interval: 15s
    input_series:
      - {series: 'up{job="tallyhouse-replica", group="0", instance="a"}', values: 1x8}
      - {series: 'up{job="tallyhouse-replica", group="1", instance="b"}', values: 1x8}
      - {series: 'up{job="tallyhouse-replica", group="2", instance="c"}', values: 0x8}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", group="0", instance="a"}', values: 1x8}
      - {series: 'tallyhouse_ready{job="tallyhouse-replica", group="1", instance="b"}', values: 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TallyhouseNoMajority"}', value: 1}

  - name: one schedule of backups works, one fails, and one is down
    interval: 1m
    input_series:
      - {series: 'tallyhouse_backup_newest_timestamp_seconds{instance="works"}', values: 0+60x60}
      - {series: 'tallyhouse_backup_interval_seconds{instance="works"}', values: 600x60}
      - {series: 'tallyhouse_backup_newest_timestamp_seconds{instance="fails"}', values: 0x60}
      - {series: 'tallyhouse_backup_interval_seconds{instance="fails"}', values: 600x60}
      - {series: 'up{job="tallyhouse-backup", instance="down"}', values: 1x35 0x25}
    promql_expr_test:
      - expr: *firing
        eval_time: 34m
        exp_samples: []
      - expr: *firing
        eval_time: 37m
        exp_samples:
          - {labels: '{alertname="TallyhouseBackupOld"}', value: 1}
      - expr: *firing
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="TallyhouseBackupOld"}', value: 2}

  - name: every edge dies, and is then no target
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhouse-edge", instance="a"}', values: 1 0 0 0 0 0 stale}
      - {series: 'up{job="tallyhouse-edge", instance="b"}', values: 1 1 1 0 0 0 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="TallyhouseNoEdge"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="TallyhouseNoEdge", alertstate="firing"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="TallyhouseNoEdge", alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{}', value: 1}]}
