# The slice's tail at full load

After [the new data path](data-thread.md), 20 machines of the reference fleet carry their 10,000 sends/s, but with a p99 of 0.3 to 1.2 s.
The target is twice the floor's, about 100 ms. The machines that host a primary are saturated, and a primary's data thread waits in the
run queue for 43 to 68% of the time. Every figure is measured, with one or two runs for each option.

## Fewer shards

| Shards | CPU per delivery, µs | p99, ms |
|--:|---|---|
| 1,300 | 217, with 88% of the sends acknowledged | infinite |
| 47 | 164 | 737 |
| 16 | 152 to 159 | 442 to 623 |
| 8 | 140 | 328 to 885 |

The rows are from different commits. Fewer shards make larger batches, which need fewer fsyncs and wake-ups. The default is one shard per 500
peers, and at least 8. That lowers the cost, but not the tail, because a primary's machine gets more work.

## A higher priority for replicas

The processes with a replica ran at a lower `nice` value than the other nodes.

| Difference | p99 with churn, ms | Acknowledged |
|---|---|---|
| None | 1,147; 901 | 99.73%; 99.77% |
| 10 levels | 459; 983 | 99.95%; 99.78% |
| 20 levels | 721 | no refusals |

With 20 levels, the applications on the same machine fell behind instead. The dense cluster gained nothing. The gain is within the spread of
the runs, so this was not kept: a priority moves the wait, and the machine still lacks the CPU.

## Not tried

A placement of primaries by the machines' spare CPU, and several peers in one process. In a model without protocol logic, two processes
per machine cut the cost from 70 to 43 µs per delivery.
