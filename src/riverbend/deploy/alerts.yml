# Prometheus alert rules. Scrape each node's metrics_address in a job named riverbend.
groups:
  - name: riverbend
    rules:
      - alert: RiverbendNodeDown
        expr: up{job="riverbend"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: RiverbendNoQuorum
        expr: riverbend_has_quorum == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has no leader. Run `riverbend group status`."}
      - alert: RiverbendFrequentElections
        expr: changes(riverbend_term[15m]) > 5
        labels: {severity: warning}
        annotations: {summary: "The group of {{ $labels.instance }} keeps changing its leader."}
      - alert: RiverbendReplicaLagging
        expr: riverbend_member_lag_entries > 1000
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.member }} lacks {{ $value }} log entries."}
      - alert: RiverbendLogNotApplied
        expr: riverbend_commit_index - riverbend_applied_index > 1000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not keep up with its log."}
      - alert: RiverbendCertificateExpiring
        expr: riverbend_certificate_expiry_seconds < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
      - alert: RiverbendRunsWaiting
        expr: riverbend_queue_age_seconds > 20
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Runs wait at {{ $labels.instance }} for most of the default deadline."}
      - alert: RiverbendHospitalNotSynced
        expr: riverbend_owner_is_synced == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.owner }} has not synced since the hub restarted."}
      - alert: RiverbendBlobsMissing
        expr: riverbend_missing_blobs > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} lacks {{ $value }} blobs."}
      - alert: RiverbendOverloaded
        expr: increase(riverbend_overload_refusals_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has refused runs for overload."}
      - alert: RiverbendHubSilent
        expr: riverbend_hub_silence_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach the hub."}
      - alert: RiverbendBudgetNearlySpent
        expr: riverbend_budget_spent > 0.9 * riverbend_budget_limit
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.dataset }} has spent over 90% of its budget."}
      - alert: RiverbendReserveHigh
        expr: riverbend_escrow_voided + riverbend_budget_unresolved > riverbend_budget_limit / 20
        labels: {severity: warning}
        annotations: {summary: "Over a twentieth of the budget of {{ $labels.dataset }} is reserved."}
      # This suits a nightly load. Raise the limit for another schedule.
      - alert: RiverbendDataStale
        expr: riverbend_data_age_seconds > 3 * 86400
        labels: {severity: warning}
        annotations: {summary: "The rows of {{ $labels.dataset }} are over 3 days old."}
