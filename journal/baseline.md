# The baseline

Commit c2a8405, tagged `baseline`, is the first working version that was measured on an idle machine: 64 node processes with 10,000 groups
carried 2,000 sends/s for a minute, with one node killed midway. Later versions are measured against it.

```sh
listcast bench --nodes 64 --groups 10000 --rate 2000 --duration 60s --kill 5
```

Measured once, on an 8-core AMD EPYC virtual machine, with the default replication:

| | |
|---|---|
| Deliveries, all right and none missing | 1,163,447 |
| Delivery p50, p99, p99.9 | 12.5, 35.8, 46.1 ms |
| Acknowledgment p50, p99 | 11.3, 32.3 ms |
| Longest delay at a member that stayed online | 514 ms |
| Deliveries per CPU-second, applications included | 3,323 |
| Per send | 25.4 datagrams, 3.9 fsyncs, 36 context switches |
| Largest node | 16.5 MiB |

Fewer than 0.1% of the sends, at least one, were not acknowledged and count as an infinite latency. Commit 07b9ad4, which
added the benchmark a few commits earlier, passes the same check.
