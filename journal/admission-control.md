# Admission control

## Problem

Past its capacity the cluster collapsed. The scheduler gives a primary no more CPU than any other node, so its socket
filled, it missed pings, it was marked down, and every group of every sender retried separately. A refusal must be true,
so only a call that never left its node can be refused. A failover, a distant shard and a pipelining client also cause
long waits, and must not be refused.

## Options

Measured with 256 nodes on 16 cores, one run each. About 65,000 sends/s are the most that the cluster acknowledges.

| Design | Offered sends/s | Acknowledged | Call retries | Outcome |
|---|---|---|---|---|
| Refuse once later calls keep waiting longer, without a window | 90,000 | 48,000 | 1,700,000 in 5 s | 6,557 unknown, and no recovery within 4 s |
| A window per shard, and refusal once its queue keeps growing | 120,000 | 47,000 | 85,000 in 4 s | None unknown; a backlog of 4 s |
| A smaller window, and no splits for load | 120,000 | 57,000 | 11 | A backlog of 3 s |
| Also refusing the calls that already wait | 120,000 | 57,000 to 61,000 | 2,000 to 18,000 | A backlog of 3 s |
| **Also refusing a starved pipeline** | 120,000 | 56,000 to 66,000 | 18,000 (one run) | A backlog of 1 to 2 s |

Detection alone was the wrong guess. It needs most of a second to tell overload from a burst, and by then the damage is
done. The window acts at once and harms nobody, so the detection may be slow.

A window that shrank by one for each late reply fell to its minimum within one round trip, and a model of a shard 200 ms
away reached 75% of its capacity. The step is now proportional to the lateness.

The busiest group has few senders. Their API connections stop reading at 4,096 calls, so the node saw a queue of constant
length while the real one grew in the client. Such a queue is refused if its window stays tiny, which only other peers'
load causes.

## What remains

- Two to five healthy peers are marked down in 6 s of overload. Giving a witness's pings four times the site's round trip
  did not change that count and would slow failover, so it was dropped.
- Accepted sends can wait for seconds, probably in the clients of the busiest senders.
- A peer that rarely calls a shard never fills its window. In a large fleet, the primary's redirects remain the bound.
