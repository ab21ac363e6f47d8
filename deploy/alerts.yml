# Prometheus alert rules for one cluster whose nodes are scraped as job "listcast".
groups:
  - name: listcast-cluster
    rules:
      - alert: ListcastShardsUnavailable
        expr: max(listcast_unavailable_shards) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards refuse operations. `listcast status` names the peers that they await."
      - alert: ListcastNoControllerLeader
        expr: absent(listcast_controller_leader == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "No scraped node leads the controllers, so no peer can join and no shard can fail over."
      - alert: ListcastShardsUnderReplicated
        expr: max(listcast_under_replicated_shards) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} shards lack replicas. Under steady churn, raise the threshold to the usual level."
      - alert: ListcastSendsFailing
        expr: >
          sum(rate(listcast_request_errors_total{operation="send", code=~"unavailable|overloaded|storage_full"}[5m]))
          / sum(rate(listcast_request_duration_seconds_count{operation="send"}[5m])) > 0.001
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of sends are not acknowledged."
      - alert: ListcastSendsSlow
        expr: >
          histogram_quantile(0.99,
            sum by (le) (rate(listcast_request_duration_seconds_bucket{operation="send"}[5m]))) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 from a send to its outcome is {{ $value | humanizeDuration }}."

  - name: listcast-node
    rules:
      - alert: ListcastNodeDown
        expr: up{job="listcast"} == 0 or listcast_ready == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is unreachable or not admitted. `listcast status` gives the reason."
      - alert: ListcastStorageFull
        expr: listcast_storage_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is at its disk quota or out of space."
      - alert: ListcastStorageWritesFailing
        expr: increase(listcast_storage_write_error_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Disk writes fail on {{ $labels.instance }}."
      - alert: ListcastPeerRestarting
        expr: increase(listcast_node_restart_total[30m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "The peer on {{ $labels.instance }} keeps restarting, after storage failures or long partitions."
      - alert: ListcastProcessRestarting
        expr: changes(listcast_start_time_seconds[30m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "The process on {{ $labels.instance }} keeps restarting."
      - alert: ListcastWrongSecret
        expr: rate(listcast_transport_wrong_secret_datagrams_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} receives datagrams that were made with another cluster secret."
      - alert: ListcastSubscriberLagging
        expr: listcast_subscriber_lag_seconds > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The application on {{ $labels.instance }} has not acknowledged a message for {{ $value | humanizeDuration }}."
      - alert: ListcastGapsDelivered
        # A gap usually comes right after a start, before the first scrape, which `increase` does not count.
        expr: >
          increase(listcast_member_gap_total[10m]) > 0
          or (listcast_member_gap_total > 0 unless listcast_start_time_seconds == listcast_start_time_seconds offset 10m)
        labels: { severity: warning }
        annotations:
          summary: "The application on {{ $labels.instance }} got a gap notice instead of messages."
