# Run with `promtool test rules deploy/alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster raises no alert, also when a client is refused for its own error
    interval: 1m
    input_series:
      - { series: 'up{job="listcast",instance="a"}', values: 1x20 }
      - { series: 'listcast_ready{instance="a"}', values: 1x20 }
      - { series: 'listcast_controller_leader{instance="a"}', values: 1x20 }
      - { series: 'listcast_unavailable_shard_count{instance="a"}', values: 0x20 }
      - { series: 'listcast_request_duration_seconds_count{operation="send"}', values: 0+1000x20 }
      - { series: 'listcast_request_errors_total{operation="send",code="not_member"}', values: 0+100x20 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 20m, exp_samples: [] }

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - { series: 'listcast_ready{instance="a"}', values: 0x20 }
      - { series: 'listcast_controller_leader{instance="a"}', values: 0x20 }
      - { series: 'listcast_unavailable_shard_count{instance="a"}', values: 2x20 }
      - { series: 'listcast_under_replicated_shard_count{instance="a"}', values: 2x20 }
      - { series: 'listcast_request_duration_seconds_count{operation="send"}', values: 0+1000x20 }
      - { series: 'listcast_request_errors_total{operation="send",code="unavailable"}', values: 0+10x20 }
      - { series: 'listcast_request_duration_seconds_bucket{operation="send",le="0.5"}', values: 0+900x20 }
      - { series: 'listcast_request_duration_seconds_bucket{operation="send",le="1"}', values: 0+1000x20 }
      - { series: 'listcast_request_duration_seconds_bucket{operation="send",le="+Inf"}', values: 0+1000x20 }
      - { series: 'listcast_storage_full{instance="a"}', values: 1x20 }
      - { series: 'listcast_storage_write_error_count{instance="a"}', values: 0+1x20 }
      - { series: 'listcast_node_restart_count{instance="a"}', values: 0+1x20 }
      - { series: 'listcast_transport_wrong_secret_datagrams{instance="a"}', values: 0+1x20 }
      - { series: 'listcast_member_gap_count{instance="a"}', values: 0+1x20 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: "{}", value: 11 }]
