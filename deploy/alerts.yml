# docs/operations.md says what each alert means, and what to do about it.
groups:
  - name: larch
    rules:
      - alert: LarchRangeUnavailable
        expr: sum by (job) (larch_replicas_leaderless) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some keys have no leader."}

      # A node without a majority refuses tokens, Prometheus's too, so an outage may leave no other series.
      - alert: LarchMostNodesDown
        expr: avg by (job) (up{job="larch"}) <= 0.5
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Half of the nodes or more do not answer Prometheus."}

      - alert: LarchReplicasDiffer
        expr: increase(larch_events_total{event=~"checksum-mismatch|save-disputed"}[1h]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} found replicas whose checksums differ."}

      - alert: LarchDiskFull
        expr: larch_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has a full disk."}

      - alert: LarchRefusing
        expr: |
          sum by (job) (rate(larch_refusals_total[5m]))
            > 0.01 * sum by (job) (rate(larch_commands_total[5m])) + 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "More than one request in a hundred is refused."}

      - alert: LarchProblem
        expr: larch_problem == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses or slows commands ({{ $labels.kind }}); larch status says what to do."}

      - alert: LarchNodeDown
        expr: up{job="larch"} unless larch_ready == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is down, or not ready."}

      - alert: LarchPeersUnreachable
        expr: sum by (job) (larch_neighbours_silent) > 0 unless on (job) (up{job="larch"} == 0)
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "All nodes are up, but some cannot reach each other."}

      - alert: LarchUnderReplicated
        expr: sum by (job) (larch_ranges_under_replicated) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Some ranges are short of current replicas."}

      - alert: LarchReplicasRecovering
        expr: larch_replicas_recovering > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot prove that its disk is current."}

      - alert: LarchDiskFilling
        expr: larch_disk_free_bytes / larch_disk_size_bytes < 0.2
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has less than a fifth of its disk left."}

      - alert: LarchIDsOutgrowDisk
        expr: larch_ids_outgrow_disk == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "At the present rate, the ids on {{ $labels.instance }} will outgrow its disk."
          description: "Grow the disk, add nodes, or shorten the id window. larch status says how soon, and to what."

      - alert: LarchDiskSlow
        expr: |
          histogram_quantile(0.99, sum by (job, instance, le) (rate(larch_stage_seconds_bucket{stage="sync"}[5m]))) > 0.1
            or larch_disk_stalled == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is slow to sync its log."}

      - alert: LarchApplyLagging
        expr: larch_apply_lag_entries > 1000
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} applies entries more slowly than they commit."}

      - alert: LarchLogOverBudget
        expr: larch_log_bytes / larch_log_budget_bytes > 1.5
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot trim its log."}

      - alert: LarchElectionsChurn
        expr: |
          sum by (job) (increase(larch_events_total{event="campaigned"}[5m]))
            > 0.1 * sum by (job) (larch_leaders) + 5
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Ranges keep holding elections."}

      - alert: LarchCertificateExpiring
        expr: larch_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} has less than three weeks left."}

      # This suits a nightly backup, and fires too if there has been none. With larch backup --follow, use 300.
      - alert: LarchBackupOld
        expr: min by (job) (larch_backup_age_seconds) > 25 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The cluster has no recent backup; see larch backup."}
