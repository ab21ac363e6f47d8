# Who acknowledges, and when

The method is in [sparse-send-costs.md](sparse-send-costs.md). All runs use small clusters.

## Backups acknowledging to the sender

Commit 739b550 builds it, behind `XP_DIRECT_ACKS=1`. Each eager replica tells the sender when the entry is durable, the primary
together with the reply, and the sender counts a write quorum. The primary collects the backups' acks every 250 ms.

| Backups acknowledge to | Node CPU per send, µs | Datagrams | p50, ms | p99, ms |
|---|---|---|---|---|
| **The primary** | 4,192; 3,441; 3,330 | 20.5; 18.8; 20.2 | 17.4; 45.1; 21.0 | 98; 139; 70 |
| The sender | 4,305; 3,538; 3,502 | 21.5; 20.4; 21.9 | 16.4; 43.0; 18.9 | 111; 131; 66 |

It saves one hop, 1 to 2 ms here, and costs 3 to 5% of the CPU and 1 to 1.7 datagrams. One ack to the primary covers a batch,
while each sender needs its own. These figures flatter it: in a fleet each sender would also need pair keys with three backups,
and the experiment has no fallback to the spare and is not safe during a reconfiguration, because the primary does not know what
senders consider saved. Its first version never finished moving shards at startup, until backups sent their first ack without delay. The
primary stays.

## Delays

One run for each group of rows.

| Delay | Value | Node CPU per send, µs | Application CPU, µs | Datagrams |
|---|---|---|---|---|
| The client's ack | 50 ms | 3,041 | 538 | 18.2 |
| | **500 ms** | 2,776 | 456 | 18.3 |
| | 2 s | 2,793 | 436 | 18.4 |
| The transport's acknowledgment | none | 2,958 | 456 | 21.1 |
| | **24 ms** | 2,776 | 456 | 18.3 |
| The cursor report, with 8 shards and 70 sends/s | 0.5 s | 5,049 | 499 | 27.5 |
| | **2.4 s**, at 150 peers | 4,713 | 544 | 24.8 |
| | **5 s**, from 313 peers on | 4,606 | 543 | 23.8 |
| | 10 s | 4,455 | 501 | 23.1 |

All three stay. A client's ack already rides on its next request, and beyond 500 ms there is nothing left to save. A report period
of 10 s would save 3%, but doubles both the time to repair a group's lost last message and what is delivered again after a crash.

## Bare transport acknowledgments

One in 16 recoverable frames was acknowledged, so that losses stay observable. Calls and appends are acknowledged anyway, on their
answers, so they now count as those samples. Bare acknowledgments fell from 0.68 to 0.50 per send, with no measurable change of
the CPU time.

A recoverable frame that does need one, because it is large or a loss was seen, waited 24 ms for reverse traffic that a sparse fleet
does not have. After 250 ms of silence on the link it is now acknowledged at once, which saves the receiver's timer: 2,715 to
2,626 µs per send, which is about the error of the method. The gain should be larger on a lossy network, where every such frame is
acknowledged; that is not measured.
