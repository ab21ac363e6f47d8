# Flow control from callers to subscribers

## Problem

Past its capacity, release 0.3.0 acknowledged far more than it delivered, and sends ended as unknown. Five nodes on three cores
(measured, one run on a shared machine) acknowledged 30,000 sends/s and delivered 124,000/s. Offered 120,000, they acknowledged 28,000, **delivered 8,900**, and left 35% of the
sends unknown. Profiles showed no dominant function, because the cause was not CPU time.

## Where the goodput went

1. **The subscriber's credit waited behind sends.** A node stopped reading a connection with 4 MiB of unanswered requests. The client's next grant of 256 KiB
   was then behind a socket buffer of sends. The member's buffer overflowed, and everything had to be fetched.
2. **The node could not see the overload.** The queue grew in the client, so nothing was refused, and calls timed out there.
3. **The credit started at 1 MiB.** An idle primary had doubled it to the limit, so the onset put seconds of work in flight.
4. **Iterations took in more than a subscriber could get.** One iteration read up to 512 datagrams of 8 KiB, and then wrote 128 KiB of events.

Each row adds to the one before. Five nodes on two cores were offered 90,000 sends/s of 200 bytes. Measured, one run each, on a machine whose speed varied twofold.

| Step | Acknowledged/s | Delivered of owed | Delivery p99 |
|---|--:|--:|--:|
| 0.3.0 | 35,000 | 19% | 26 s |
| Read every send, and refuse a growing backlog | 19,600 | 44% | 31 s |
| Windows that follow the latency | 22,400 | 70% | 24 s |
| Read 4,096 commands per turn, and keep the base latency between calls | 23,400 | 93% | 8 s |
| **End a batch of datagrams at 64 KiB** | 18,400 | 100% | 0.5 s |

The limit is now 48 KiB. A limit on the multicasts' bytes alone was not enough (56% delivered at 250,000 sends/s): the appends make an iteration long too.

## Design

| Question | Answer | Code |
|---|---|---|
| How much may be in flight? | A window per shard that holds the calls' latency at 1.5 times its base plus 100 ms. It sees every queue on the path | `latency_window.rs` |
| What if the senders' smallest windows are too much? | The primary's credit and pauses, as [before](admission-control.md) | `credit.rs` |
| What protects other groups from a flood? | A window per group at 1.25 times the base, with at least 1 MB/s | `window.rs` |
| What if the fan-out is slower than the commit? | A group pauses while every next hop is congested and one has a backlog, or the sender's own fast subscriber has one | `fan_out_pauses.rs` |
| Who is refused? | A caller whose backlog grows by half after its sends have waited 280 ms | `backlogs.rs` |

They replace the primary's target for pipelines, the 8 MB/s per sender, and the connection's window for sends.

A bounded window and an overload look the same until one stops growing. So a caller that needs over 400 ms to fill its window counts as overloading.
The client libraries hold a burst to one group back at 12 MiB, which would hide an overload, so they apply the same rule and then write everything.

## What failed

- **Counting the answers of the last 100 ms as the window.** It never shrinks if a whole window is answered in one batch.
- **Raising the base latency whenever little is in flight.** The senders took each other's queue for the base, and the median delivery rose from 150 to 340 ms (measured).
  Never raising it left a sender at 25 KiB after its route had become 90 ms longer (simulated). The base now rises by a bounded amount while the window is full.
- **Refusing every caller during any pause.** Five senders with bounded windows got 145,821 refusals for pauses of 40 ms (simulated).
- **Pausing whenever frames wait for the congestion window.** That is also true in slow start, and members 200 ms away fell 546 messages behind instead of at most 400 (simulated).
- **Fetches that yield to live traffic.** On a saturated uplink they starved: 364 deliveries/s for 1,307 sends/s to four members (simulated). They no longer yield while
  the member's own calls or the primary's commits queue.
- **Dropping multicasts that would wait 300 ms.** Under overload the repairs doubled the p99, from 1.1 to 2.0 s (simulated). A saturating sender now allows 1.8 s.
  With 0.9 s, a link with a small share of a full uplink dropped 20 multicasts, which their member awaited as late ones and received after 1.8 to 2.8 s. The p99 was then 1.4 s, in one of 80 seeds.
- **Unacknowledged multicasts on a full link.** They filled its queue whenever the reliable one had drained, and the repairs left a p99 of 2.2 s instead of 0.15 s (simulated).
  A link that its path limits now carries them reliably.
- **Pausing only while every next hop has a backlog.** The links that share a sender's uplink get unequal parts of it, so one of them always kept up, and the unacknowledged multicasts were lost there.
  The delivery p99 was 5.8 s (simulated). It is 2.6 s once a saturating sender's last hops are acknowledged, and 0.7 to 0.9 s once one backlog among next hops that all show a queue of 10 ms suffices.
  Counting any queue slowed a sender to its slow members, because its own bursts queue briefly on the link to the fast one.

## Results

[Performance](../docs/performance.md#overload) has later figures. The rows below are measured with `listcast bench --overload 3,10 --duration 5s`, one run each,
on three cores and before the last change of the list above. The peak is the best probe of 3 s. No send was unknown.

| Traffic | Acknowledged of the peak, at 3 and 10 times | Delivered of owed | Delivery p99, s | Other groups' p99 during a flood, and without, ms |
|---|--:|--:|--:|--:|
| Zipf, 200 B | 80%; 64% | 93%; 95% | 2.6; 1.3 | 34; 238; 15 |
| Zipf, 4 KB | 105%; 91% | 98%; 99% | 0.70; 0.72 | 13; 15; 10 |
| Uniform, 200 B | not run; 57% | 94% | 1.9 | not run; 295; 22 |
| One group, 200 B | 67%; 40% | 100% | 0.50; 0.64 | |
| One group, 4 KB | 194%; 106% | 100% | 0.25; 0.56 | |

The driver generates the sends and reads the deliveries of a node on one thread, and the node now slows it to what it reads. With `--separate-senders`, the first row was 79% and 68% on four cores of a busy machine,
against 84% and 70% for an earlier build without it (measured, one run each). So that guess at the cause is not confirmed. In a profile at ten times the rate, the refusals took under a tenth of the nodes' time.

## What remains

- A refusal costs the node about a microsecond (from a profile), so ten times the capacity takes a part of its goodput.
- The sender sees no backlog of multicasts below 2 MB/s per neighbor, which are unacknowledged, or behind a relay, or of those that the primary starts.
- Until the first late replies, a slow cluster accepts more than it answers in a second.

## With all changes of the release so far

Measured at 6d48d9ae against 891d658 on an idle machine with 32 cores, without LTO, in three alternating runs. No delivery was wrong or missing in any run.

```sh
listcast bench --nodes 5 --groups 20000 --node-cpus 0-19 --driver-cpus 20-31 --rate 30000,200000 --duration 5s
```

| Offered sends/s | | 891d658 | 6d48d9ae |
|---|---|---|---|
| 30,000 | Delivery p99, ms | 8.7; 9.0; 9.5 | 10.0; 9.0; 12.3 |
| 30,000 | Node CPU per send, µs | 186; 184; 183 | 187; 186; 188 |
| 200,000 | Deliveries, thousands/s | 23; 25; 21 | 193; 200; 192 |
| 200,000 | Acknowledged sends, thousands/s | 56; 60; 52 | 47; 48; 46 |
| 200,000 | Unknown sends, thousands | 60; 44; 104 | 0; 0; 0 |
| 200,000 | Longest stall, s | 10.0; 10.0; 10.0 | 3.2; 2.7; 2.2 |
| 200,000 | Largest private memory of a node, MiB | 281; 309; 310 | 566; 389; 400 |

The overload now costs more memory than before, and the stalls of over 2 s are not explained.
