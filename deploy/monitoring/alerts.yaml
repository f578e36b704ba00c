# Pages are for what gateways feel, or will after one more failure.
groups:
  - name: tallyhouse
    rules:
      # 1 for each voter that serves, and 0 for one that runs and does not. A process says itself whether it is a follower,
      # since a spare changes its role and not its job. In a store with groups, give the targets a label "group".
      - record: tallyhouse:voter_ready
        expr: |
          tallyhouse_ready{job=~"tallyhouse-(replica|follower)"} unless on (job, instance) tallyhouse_build_info{kind="follower"}

      # The cluster's size, as the voters that serve know it. If none does, the scrape targets stand in.
      - record: tallyhouse:voters
        expr: |
          max by (group) (tallyhouse_replicas and on (job, instance) tallyhouse:voter_ready == 1)
            or count by (group) (up{job="tallyhouse-replica"})

      # Voters beyond a bare majority.
      - record: tallyhouse:spare_voters
        expr: (sum by (group) (tallyhouse:voter_ready) or 0 * tallyhouse:voters) - (floor(tallyhouse:voters / 2) + 1)

      # Share of commands that a replica did not answer correctly within 20 ms.
      - record: tallyhouse:miss_share:rate1m
        expr: |
          1 - sum(rate(tallyhouse_command_duration_seconds_bucket{le="0.02"}[1m]))
            / (sum(rate(tallyhouse_command_duration_seconds_count[1m])) + sum(rate(tallyhouse_commands_failed_total[1m])))

      - alert: TallyhouseNoMajority
        expr: tallyhouse:spare_voters < 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No majority of replicas is voting, so nothing is answered.
          runbook: docs/operating/runbook.md#tallyhousenomajority

      - alert: TallyhouseNoSpareVoter
        expr: tallyhouse:spare_voters == 0 and tallyhouse:voters > 1
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Losing one more replica would stop the service.
          runbook: docs/operating/runbook.md#tallyhousenosparevoter

      # Service discovery drops the targets of dead edges, so it goes by the last hour too.
      - alert: TallyhouseNoEdge
        expr: count(last_over_time(up{job="tallyhouse-edge"}[1h])) unless count(up{job="tallyhouse-edge"} == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: No edge is running, so gateways get no answer, and Envoy may admit everything.
          runbook: docs/operating/runbook.md#tallyhousenoedge

      - alert: TallyhouseReplicaNotVoting
        expr: up{job="tallyhouse-replica"} unless on (job, instance) tallyhouse_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off or still catching up."
          runbook: docs/operating/runbook.md#tallyhousereplicanotvoting

      - alert: TallyhouseFollowerNotReady
        expr: up{job="tallyhouse-follower"} unless on (job, instance) tallyhouse_ready == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} could not take over: it is down, cut off or behind."
          runbook: docs/operating/runbook.md#tallyhousefollowernotready

      - alert: TallyhouseWritesStalled
        expr: tallyhouse_not_ready{reason=~"disk_stalled|log_full|no_coordinator|no_progress|unreleased|old_format|sessions_refused|writes_failing|wrong_groups"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No write gets through {{ $labels.instance }}: {{ $labels.reason }}."
          runbook: docs/operating/runbook.md#tallyhousewritesstalled

      - alert: TallyhouseClockIsOff
        expr: abs(tallyhouse_clock_offset_seconds) > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the cluster's time."
          runbook: docs/operating/runbook.md#tallyhouseclockisoff

      - alert: TallyhouseMissingDeadlines
        expr: tallyhouse:miss_share:rate1m > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of commands fail or take over 20 ms."
          runbook: docs/operating/runbook.md#tallyhousemissingdeadlines

      # Answers may still be in time, since a cluster does not wait for its slowest replica.
      - alert: TallyhouseReplicaIsSlow
        expr: avg_over_time(tallyhouse_slow[5m]) > 0.5
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is held up by its {{ $labels.part }}."
          runbook: docs/operating/runbook.md#tallyhousereplicaisslow

      - alert: TallyhouseRefusingNewKeys
        expr: sum(rate(tallyhouse_commands_failed_total{reason="oom"}[1m])) > 0
        labels: {severity: page}
        annotations:
          summary: The bound is full, and new keys get OOM.
          runbook: docs/operating/runbook.md#tallyhouserefusingnewkeys

      - alert: TallyhouseRefusingNewSessions
        expr: max(tallyhouse_refusing{what="new_sessions"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: There is no room for client sessions, so new edges and Go clients cannot write.
          runbook: docs/operating/runbook.md#tallyhouserefusingnewsessions

      - alert: TallyhouseNearlyFull
        expr: max(tallyhouse_fullness_ratio) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the room for keys is taken."
          runbook: docs/operating/runbook.md#tallyhousenearlyfull

      - alert: TallyhouseTenantNearlyFull
        expr: max by (tenant) (tallyhouse_tenant_used_bytes / tallyhouse_tenant_share_bytes) > 0.85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The tenant {{ $labels.tenant }} has used {{ $value | humanizePercentage }} of its share."
          runbook: docs/operating/runbook.md#tallyhousetenantnearlyfull

      - alert: TallyhouseSharesOverbooked
        expr: max(tallyhouse_shares_overbooked) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The tenants' shares add up to more than the bounds hold, so no room is kept for any.
          runbook: docs/operating/runbook.md#tallyhousesharesoverbooked

      - alert: TallyhouseCheckpointsFallBehind
        expr: tallyhouse_unsaved_log_bytes / tallyhouse_max_unsaved_log_bytes > 0.9
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} writes its log faster than its checkpoints free it."
          runbook: docs/operating/runbook.md#tallyhousecheckpointsfallbehind

      - alert: TallyhouseMergesFallBehind
        expr: tallyhouse_merge_backlog_ratio > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} writes deltas faster than it merges them."
          runbook: docs/operating/runbook.md#tallyhousemergesfallbehind

      - alert: TallyhouseScrubIsLate
        expr: tallyhouse_scrub_age_seconds > 3 * tallyhouse_scrub_period_seconds
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not checked all its keys for {{ $value | humanizeDuration }}."
          runbook: docs/operating/runbook.md#tallyhousescrubislate

      - alert: TallyhouseRepairedDamage
        # The second part is for a repair at the start of a replica that was away.
        expr: increase(tallyhouse_repairs_total[1h]) > 0 or (tallyhouse_repairs_total > 0 and on (instance) time() - process_start_time_seconds < 3600)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found damage in its folder or its memory, and repaired it."
          runbook: docs/operating/runbook.md#tallyhouserepaireddamage

      - alert: TallyhouseRestarting
        expr: changes(tallyhouse_incarnation[30m]) > 3
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting or rebuilding its state."
          runbook: docs/operating/runbook.md#tallyhouserestarting

      - alert: TallyhouseCertificateEndsSoon
        expr: tallyhouse_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} ({{ $labels.certificate }}) ends in {{ $value | humanizeDuration }}."
          runbook: docs/operating/runbook.md#tallyhousecertificateendssoon

      # Open connections outlive a certificate, so its end shows only at the next restart, and then everywhere.
      - alert: TallyhouseCertificateEndsNow
        expr: tallyhouse_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "A certificate of {{ $labels.instance }} ({{ $labels.certificate }}) ends in {{ $value | humanizeDuration }}, and new connections will then fail."
          runbook: docs/operating/runbook.md#tallyhousecertificateendsnow

      - alert: TallyhouseRulesRefused
        expr: tallyhouse_envoy_rules_refused == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses its new Envoy rules, and would not start with them. Its log names the line."
          runbook: docs/operating/runbook.md#tallyhouserulesrefused

      - alert: TallyhouseEnvoyShutOut
        expr: sum by (instance) (rate(tallyhouse_envoy_calls_total{answer=~"Unauthenticated|PermissionDenied"}[1m])) / sum by (instance) (rate(tallyhouse_envoy_calls_total[1m])) > 0.1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} fails {{ $value | humanizePercentage }} of Envoy's calls for a wrong secret or a missing right, so Envoy may admit everything. The audit log says who called."
          runbook: docs/operating/runbook.md#tallyhouseenvoyshutout

      - alert: TallyhouseUsageLost
        # An edge counts what its last process lost before the first scrape, and increase() cannot see a series' first value.
        expr: |
          sum by (instance, reason) (
            increase(tallyhouse_envoy_reports_lost_total[10m]) > 0
            or (tallyhouse_envoy_reports_lost_total > 0 unless tallyhouse_envoy_reports_lost_total offset 10m)
            or (tallyhouse_envoy_reports_lost_total > 0 and on (instance) changes(process_start_time_seconds[10m]) > 0)
          )
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has lost reports of usage ({{ $labels.reason }}). Its log has the keys and amounts."
          runbook: docs/operating/runbook.md#tallyhouseusagelost

      - alert: TallyhouseUsageWaiting
        expr: tallyhouse_envoy_reports_waiting > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} holds reports of usage that the cluster has not taken."
          runbook: docs/operating/runbook.md#tallyhouseusagewaiting

      - alert: TallyhouseUnknownEnvoyField
        expr: increase(tallyhouse_envoy_unknown_fields_total[10m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Envoy sends {{ $labels.instance }} a field that it does not know, and ignores. Its log names the field."
          runbook: docs/operating/runbook.md#tallyhouseunknownenvoyfield

      - alert: TallyhouseEdgeShedding
        expr: sum by (instance) (rate(tallyhouse_edge_commands_failed_total[1m])) / sum by (instance) (rate(tallyhouse_edge_commands_total[1m])) > 0.001
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} gets no answer for {{ $value | humanizePercentage }} of its commands."
          runbook: docs/operating/runbook.md#tallyhouseedgeshedding

      - alert: TallyhouseBackupOld
        expr: time() - tallyhouse_backup_newest_timestamp_seconds > 2 * tallyhouse_backup_interval_seconds or up{job="tallyhouse-backup"} == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, or its newest backup is over two intervals old. Its log says why."
          runbook: docs/operating/runbook.md#tallyhousebackupold
