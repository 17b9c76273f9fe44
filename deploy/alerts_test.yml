# For `promtool test rules`. In each case the cluster is well for four minutes, and then falls ill.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'larch_replicas_leaderless{job="larch",instance="a"}', values: 0+0x4 2+0x60}
    alert_rule_test:
      - {alertname: LarchRangeUnavailable, eval_time: 4m}
      - alertname: LarchRangeUnavailable
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: larch, severity: page}
            exp_annotations: {summary: "Some keys have no leader."}

  - interval: 1m
    input_series:
      - {series: 'up{job="larch",instance="a"}', values: 0+0x65}
      - {series: 'up{job="larch",instance="b"}', values: 1+0x4 0+0x60}
      - {series: 'up{job="larch",instance="c"}', values: 1+0x4 0+0x60}
    alert_rule_test:
      - {alertname: LarchMostNodesDown, eval_time: 4m}
      - alertname: LarchMostNodesDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: larch, severity: page}
            exp_annotations: {summary: "Half of the nodes or more do not answer Prometheus."}

  - interval: 1m
    input_series:
      - {series: 'larch_events_total{job="larch",instance="a",event="checksum-mismatch"}', values: 0+0x4 1+0x60}
    alert_rule_test:
      - {alertname: LarchReplicasDiffer, eval_time: 4m}
      - alertname: LarchReplicasDiffer
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: larch, severity: page, instance: a, event: checksum-mismatch}
            exp_annotations: {summary: "a found replicas whose checksums differ."}

  - interval: 1m
    input_series:
      - {series: 'larch_disk_full{job="larch",instance="a"}', values: 0+0x4 1+0x60}
    alert_rule_test:
      - {alertname: LarchDiskFull, eval_time: 4m}
      - alertname: LarchDiskFull
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: larch, severity: page, instance: a}
            exp_annotations: {summary: "a has a full disk."}

  - interval: 1m
    input_series:
      - {series: 'larch_refusals_total{job="larch",instance="a",reason="overloaded"}', values: 0+60x4 6000+6000x60}
      - {series: 'larch_commands_total{job="larch",instance="a",kind="write"}', values: 0+60000x65}
    alert_rule_test:
      - {alertname: LarchRefusing, eval_time: 4m}
      - alertname: LarchRefusing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: larch, severity: page}
            exp_annotations: {summary: "More than one request in a hundred is refused."}

  - interval: 1m
    input_series:
      - {series: 'up{job="larch",instance="a"}', values: 1+0x65}
      - {series: 'larch_ready{job="larch",instance="a"}', values: 1+0x4 0+0x60}
    alert_rule_test:
      - {alertname: LarchNodeDown, eval_time: 4m}
      - alertname: LarchNodeDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "a is down, or not ready."}

  - interval: 1m
    input_series:
      - {series: 'up{job="larch",instance="a"}', values: 1+0x65}
      - {series: 'larch_neighbours_silent{job="larch",instance="a"}', values: 0+0x4 1+0x60}
    alert_rule_test:
      - {alertname: LarchPeersUnreachable, eval_time: 4m}
      - alertname: LarchPeersUnreachable
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket}
            exp_annotations: {summary: "All nodes are up, but some cannot reach each other."}

  - interval: 1m
    input_series:
      - {series: 'larch_ranges_under_replicated{job="larch",instance="a"}', values: 0+0x4 7+0x60}
    alert_rule_test:
      - {alertname: LarchUnderReplicated, eval_time: 4m}
      - alertname: LarchUnderReplicated
        eval_time: 21m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket}
            exp_annotations: {summary: "Some ranges are short of current replicas."}

  - interval: 1m
    input_series:
      - {series: 'larch_replicas_recovering{job="larch",instance="a"}', values: 0+0x4 3+0x60}
    alert_rule_test:
      - {alertname: LarchReplicasRecovering, eval_time: 4m}
      - alertname: LarchReplicasRecovering
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "a cannot prove that its disk is current."}

  - interval: 1m
    input_series:
      - {series: 'larch_disk_free_bytes{job="larch",instance="a"}', values: 50+0x4 15+0x60}
      - {series: 'larch_disk_size_bytes{job="larch",instance="a"}', values: 100+0x65}
    alert_rule_test:
      - {alertname: LarchDiskFilling, eval_time: 4m}
      - alertname: LarchDiskFilling
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "a has less than a fifth of its disk left."}

  - interval: 1m
    input_series:
      - {series: 'larch_stage_seconds_bucket{job="larch",instance="a",stage="sync",le="0.0128"}', values: 0+100x4 400+0x60}
      - {series: 'larch_stage_seconds_bucket{job="larch",instance="a",stage="sync",le="0.4096"}', values: 0+100x65}
      - {series: 'larch_stage_seconds_bucket{job="larch",instance="a",stage="sync",le="+Inf"}', values: 0+100x65}
    alert_rule_test:
      - {alertname: LarchDiskSlow, eval_time: 4m}
      - alertname: LarchDiskSlow
        eval_time: 15m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "a is slow to sync its log."}

  - interval: 1m
    input_series:
      - {series: 'larch_apply_lag_entries{job="larch",instance="a"}', values: 3+0x4 5000+0x60}
    alert_rule_test:
      - {alertname: LarchApplyLagging, eval_time: 4m}
      - alertname: LarchApplyLagging
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "a applies entries more slowly than they commit."}

  - interval: 1m
    input_series:
      - {series: 'larch_log_bytes{job="larch",instance="a"}', values: 100+0x4 190+0x60}
      - {series: 'larch_log_budget_bytes{job="larch",instance="a"}', values: 100+0x65}
    alert_rule_test:
      - {alertname: LarchLogOverBudget, eval_time: 4m}
      - alertname: LarchLogOverBudget
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "a cannot trim its log."}

  - interval: 1m
    input_series:
      - {series: 'larch_events_total{job="larch",instance="a",event="campaigned"}', values: 0+0x4 50+50x60}
      - {series: 'larch_leaders{job="larch",instance="a"}', values: 100+0x65}
    alert_rule_test:
      - {alertname: LarchElectionsChurn, eval_time: 4m}
      - alertname: LarchElectionsChurn
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket}
            exp_annotations: {summary: "Ranges keep holding elections."}

  - interval: 1m
    input_series:
      - {series: 'larch_certificate_expiry_timestamp_seconds{job="larch",instance="a"}', values: 1814700+0x65}
    alert_rule_test:
      - {alertname: LarchCertificateExpiring, eval_time: 4m}
      - alertname: LarchCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations: {summary: "The certificate of a has less than three weeks left."}

  - interval: 1m
    input_series:
      - {series: 'larch_problem{job="larch",instance="a",kind="apply-behind"}', values: 0+0x4 1+0x60}
    alert_rule_test:
      - {alertname: LarchProblem, eval_time: 4m}
      - alertname: LarchProblem
        eval_time: 7m
        exp_alerts:
          - exp_labels: {job: larch, severity: page, instance: a, kind: apply-behind}
            exp_annotations: {summary: "a refuses or slows commands (apply-behind); larch status says what to do."}

  - interval: 1m
    input_series:
      - {series: 'larch_ids_outgrow_disk{job="larch",instance="a"}', values: 0+0x4 1+0x60}
      - {series: 'larch_ids_outgrow_disk{job="larch",instance="b"}', values: 0+0x65}
    alert_rule_test:
      - {alertname: LarchIDsOutgrowDisk, eval_time: 4m}
      - alertname: LarchIDsOutgrowDisk
        eval_time: 8m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket, instance: a}
            exp_annotations:
              summary: "At the present rate, the ids on a will outgrow its disk."
              description: "Grow the disk, add nodes, or shorten the id window. larch status says how soon, and to what."

  - interval: 1m
    input_series:
      - {series: 'larch_backup_age_seconds{job="larch",instance="a"}', values: 89400+60x90}
    alert_rule_test:
      - {alertname: LarchBackupOld, eval_time: 65m}
      - alertname: LarchBackupOld
        eval_time: 75m
        exp_alerts:
          - exp_labels: {job: larch, severity: ticket}
            exp_annotations: {summary: "The cluster has no recent backup; see larch backup."}
