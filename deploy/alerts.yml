# Prometheus rules, for a job named "fleettune" that scrapes every server. `runbook` is a section of docs/runbook.md.
# Scrape the pool's servers under another job, such as "fleettune-pool": then one that is off raises no alert.
groups:
  - name: fleettune
    rules:
      - alert: ServerDown
        expr: up{job="fleettune"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer.", runbook: a-server-is-down }

      - alert: ServerUnwell
        expr: fleettune_healthy == 0
        for: 6m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is not well: /health says why.", runbook: a-server-is-down }

      - alert: ServerRestarting
        expr: changes(process_start_time_seconds{job="fleettune"}[15m]) > 3
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} keeps ending.", runbook: a-server-is-down }

      - alert: StoreDegraded
        expr: min(fleettune_store_copies) == 2
        for: 5m
        labels: { severity: warning }
        annotations: { summary: One more lost store node stops the night., runbook: a-store-node-is-down }

      - alert: StoreDown
        expr: min(fleettune_store_copies) < 2
        for: 2m
        labels: { severity: critical }
        annotations: { summary: A store node reaches no majority., runbook: a-store-node-is-down }

      - alert: StoreFilling
        expr: fleettune_store_bytes / fleettune_store_quota_bytes > 0.8 or fleettune_store_disk_free_bytes < 2e9
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is nearly full.", runbook: the-store-is-full }

      - alert: LedgerLagging
        expr: fleettune_ledger_lag_records > 5000
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} is behind the ledger.", runbook: updates-are-not-merged }

      - alert: UpdatesNotMerged
        expr: max by (cluster) (fleettune_unmerged_seconds) > 1800
        labels: { severity: critical }
        annotations: { summary: "An update of {{ $labels.cluster }} has long waited.", runbook: updates-are-not-merged }

      - alert: NightStalled
        expr: >-
          max(fleettune_round_open) == 1 and max(fleettune_devices{state="unfinished"}) > 0
          and (sum(rate(fleettune_call_seconds_count{call="Backward"}[5m])) or vector(0)) == 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: A round is open and nothing trains., runbook: the-night-is-slow-or-missing }

      - alert: NightMissed
        expr: min(fleettune_round_age_seconds) > 26 * 3600
        labels: { severity: warning }
        annotations: { summary: No round has opened for a day., runbook: the-night-is-slow-or-missing }

      - alert: NightUnfinished
        expr: >-
          max(fleettune_round_open) == 0 and max(fleettune_round) > 0
          and max(fleettune_devices{state="done"}) < 0.8 * max(sum by (instance) (fleettune_devices{state!="revoked"}))
        for: 10m
        labels: { severity: warning }
        annotations: { summary: A fifth of the fleet did not finish., runbook: the-night-is-slow-or-missing }

      - alert: ExamplesLeftOut
        expr: >-
          max by (kind) (fleettune_lines{kind=~"broken|skipped|trimmed|unknown_field"})
          > 0.05 * scalar(max(fleettune_lines{kind="usable"}))
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} examples are {{ $labels.kind }}: `fleettune status` says where.", runbook: examples-are-left-out }

      - alert: DevicesCannotUseData
        expr: max(fleettune_devices{state="unusable"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} devices have data that is not trained: `fleettune status` names them.", runbook: examples-are-left-out }

      - alert: VersionHeld
        expr: max by (cluster) (fleettune_version_held) == 1
        labels: { severity: critical }
        annotations: { summary: "The night made {{ $labels.cluster }} worse, and is held.", runbook: a-version-is-worse }

      - alert: VersionUnmeasured
        expr: max by (cluster) (fleettune_version_unreleased - fleettune_version_held) == 1
        labels: { severity: warning }
        annotations: { summary: "A night of {{ $labels.cluster }} waits for you: `fleettune status` says why.", runbook: a-version-is-worse }

      - alert: DevicesMisbehaving
        expr: sum by (reason) (increase(fleettune_refusals_total{reason=~"forged|not_yours|not_finite|malformed|bad_token"}[15m])) > 20
        labels: { severity: warning }
        annotations: { summary: "Many calls are refused as {{ $labels.reason }}.", runbook: a-device-is-stolen-or-faulty }
