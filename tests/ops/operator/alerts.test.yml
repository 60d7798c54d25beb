rule_files: [../../../deploy/alerts.yml]
tests:
  - name: a pool server that drains for five minutes and goes, beside a listed server that dies
    interval: 1m
    input_series:
      - { series: 'up{job="fleettune-pool", instance="rented"}', values: 1x15 0x25 }
      - { series: 'fleettune_healthy{job="fleettune-pool", instance="rented"}', values: 1x9 0x5 stale }
      - { series: 'up{job="fleettune", instance="listed"}', values: 1x30 0x10 }
    promql_expr_test:
      - { expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', eval_time: 30m, exp_samples: [] }
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{ labels: '{instance="listed"}', value: 1 }]
  - name: a healthy night, and then one that stalls with a store node down
    interval: 1m
    input_series:
      - { series: 'fleettune_round_open{instance="c"}', values: 1x60 }
      - { series: 'fleettune_devices{instance="c", state="unfinished"}', values: 9x60 }
      - { series: 'fleettune_call_seconds_count{instance="s", call="Backward"}', values: 0+100x30 3000x30 }
      - { series: 'fleettune_store_copies{instance="n", stream="LOG"}', values: 3x30 2x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 29m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="NightStalled"}', value: 1 }
          - { labels: '{alertname="StoreDegraded"}', value: 1 }
  - name: a night with no split server at all
    interval: 1m
    input_series:
      - { series: 'fleettune_round_open{instance="c"}', values: 1x20 }
      - { series: 'fleettune_devices{instance="c", state="unfinished"}', values: 9x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="NightStalled"}', value: 1 }]
  - name: a night that half of the fleet missed, as two coordinators see it
    interval: 1m
    input_series:
      - { series: 'fleettune_round_open{instance="c"}', values: 0x20 }
      - { series: 'fleettune_round{instance="c"}', values: 3x20 }
      - { series: 'fleettune_devices{instance="c", state="done"}', values: 50x20 }
      - { series: 'fleettune_devices{instance="c", state="unheard"}', values: 50x20 }
      - { series: 'fleettune_devices{instance="d", state="done"}', values: 50x20 }
      - { series: 'fleettune_devices{instance="d", state="unheard"}', values: 50x20 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: '{alertname="NightUnfinished"}', value: 1 }]
  - name: a night with a few broken lines, many that were cut, and a device that could use none
    interval: 1m
    input_series:
      - { series: 'fleettune_lines{instance="c", kind="usable"}', values: 1000x20 }
      - { series: 'fleettune_lines{instance="c", kind="broken"}', values: 10x20 }
      - { series: 'fleettune_lines{instance="c", kind="trimmed"}', values: 400x20 }
      - { series: 'fleettune_devices{instance="c", state="unusable"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="ExamplesLeftOut", kind="trimmed"}', value: 1 }
          - { labels: '{alertname="DevicesCannotUseData"}', value: 1 }
  - name: a morning with one version held and one that nobody measured
    interval: 1m
    input_series:
      - { series: 'fleettune_version_held{instance="c", cluster="damage"}', values: 1x5 }
      - { series: 'fleettune_version_unreleased{instance="c", cluster="damage"}', values: 1x5 }
      - { series: 'fleettune_version_held{instance="c", cluster="chat"}', values: 0x5 }
      - { series: 'fleettune_version_unreleased{instance="c", cluster="chat"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="VersionHeld", cluster="damage"}', value: 1 }
          - { labels: '{alertname="VersionUnmeasured", cluster="chat"}', value: 1 }
