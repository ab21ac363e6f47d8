# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises no alert, also after an old gap, and when a client is refused for its own error
    interval: 1m
    input_series:
      - { series: 'up{job="listcast",instance="a"}', values: 1x20 }
      - { series: 'listcast_ready{instance="a"}', values: 1x20 }
      - { series: 'listcast_controller_leader{instance="a"}', values: 1x20 }
      - { series: 'listcast_unavailable_shards{instance="a"}', values: 0x20 }
      - { series: 'listcast_request_duration_seconds_count{operation="send"}', values: 0+1000x20 }
      - { series: 'listcast_request_errors_total{operation="send",code="not_member"}', values: 0+100x20 }
      - { series: 'listcast_start_time_seconds{instance="a"}', values: 5x20 }
      - { series: 'listcast_member_gap_total{instance="a"}', values: 1x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'listcast_ready{instance="a"}', values: 0x20 }
      - { series: 'listcast_controller_leader{instance="a"}', values: 0x20 }
      - { series: 'listcast_unavailable_shards{instance="a"}', values: 2x20 }
      - { series: 'listcast_under_replicated_shards{instance="a"}', values: 2x20 }
      - { series: 'listcast_request_duration_seconds_count{operation="send"}', values: 0+1000x20 }
      - { series: 'listcast_request_errors_total{operation="send",code="unavailable"}', values: 0+10x20 }
      - { series: 'listcast_request_duration_seconds_bucket{operation="send",le="0.5"}', values: 0+900x20 }
      - { series: 'listcast_request_duration_seconds_bucket{operation="send",le="1"}', values: 0+1000x20 }
      - { series: 'listcast_request_duration_seconds_bucket{operation="send",le="+Inf"}', values: 0+1000x20 }
      - { series: 'listcast_storage_full{instance="a"}', values: 1x20 }
      - { series: 'listcast_storage_write_error_total{instance="a"}', values: 0+1x20 }
      - { series: 'listcast_node_restart_total{instance="a"}', values: 0+1x20 }
      - { series: 'listcast_transport_wrong_secret_datagrams_total{instance="a"}', values: 0+1x20 }
      - { series: 'listcast_member_gap_total{instance="a"}', values: 0+1x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 11 }]

  - name: a gap before the first scrape, and a process that crashes every minute
    interval: 1m
    input_series:
      - { series: 'listcast_controller_leader{instance="a"}', values: 1x5 }
      - { series: 'listcast_start_time_seconds{instance="a"}', values: 0+60x5 }
      - { series: 'listcast_start_time_seconds{instance="b"}', values: 0x5 }
      - { series: 'listcast_member_gap_total{instance="b"}', values: 1x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="ListcastProcessRestarting",instance="a"}', value: 1 }
          - { labels: '{alertname="ListcastGapsDelivered",instance="b"}', value: 1 }

  - name: a subscriber that has stopped, and one that only delays its acks
    interval: 1m
    input_series:
      - { series: 'listcast_subscriber_lag_seconds{instance="a"}', values: 0+60x10 }
      - { series: 'listcast_subscriber_lag_seconds{instance="b"}', values: 1x10 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing",alertname="ListcastSubscriberLagging"})
        eval_time: 10m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]
