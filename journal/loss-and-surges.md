# Packet loss and surges on busy hosts

## Problem

A tenth of the fleet with 0.5.0 refused 0.6% of its sends under 1% packet loss, and 1.1% in the 10 s after twice its load. With 9b7fa520 on other machines, the loss caused no refusal,
and the surge still did for 4 s (measured, one run each). Key agreements rose from 0.4 to 2.1 per send during the surge, and to 3.4 after it.

`fleet disturbance` simulates both on hosts with CPU time and wake-up delays. **It did not reproduce the refusals under loss**, only calls that waited for seconds. Simulated figures have one seed unless they show two.

## Loss

A busy group has several calls in flight, which are not acknowledged by the transport. Two rules made one lost datagram cost a reply timeout, which is 2 s after any report of overload:

1. A lost call makes the primary redirect its successors, and a timer restarts the queue a millisecond later. But the reply to an earlier call moved that timer to the reply timeout, and the group sent nothing meanwhile.
2. A lost reply was noticed only at its timeout, although the reply to a later send proves it. Such a send is now repeated at once.

```sh
listcast-sim fleet disturbance --peers 1200 --hosts 48 --groups 8000 --rate 6000 --core-divisor 12 --wake-up-delay-ms 10 --loss-percentage 1 --phase-seconds 12
```

| Simulated, before key agreements had a cost there | Log lines of calls over 1 s | p99; p99.9, ms | Repeated calls per send |
|---|--:|---|--:|
| Before | 167 | 1,202; 2,057 | 0.10 |
| With the first fix | 137 | 1,097; 2,548 | 0.09 |
| With both | 37 | 792; 1,865 | 0.07 |

A wait of 2 s makes a small backlog an overload, so the first rule could refuse sends. That is from reading, and no run confirms it.

## The credit after an overload

The tenth's logs show senders that refused with a credit of 450 to 2,100 bytes at a latency of 90 to 150 ms: the shard was idle, and its credit grew only sixfold per second.
While the commits show no queue, a credit between one call and 8 KiB now doubles per latency, and at most every 50 ms.

| Variant | Result in the senders' model |
|---|---|
| Before | 814 refusals after a slow primary has recovered, in twelve cases |
| **Fast growth without a queue, up to 8 KiB** | 188, and none later than 500 ms |
| Fast growth up to any size | An overload by small senders fails its test, probably because each return to the initial credit restarts the 1.5 s of short pauses |
| At the onset, falling to the max-min share instead of the senders' mean use | No clear change, also in the simulator |

The simulator's saturated primaries show no clear gain from it: 57 and 71% were acknowledged in the 3 s after a surge, against 55 and 65%, and 83 and 93% in the next 3 s, against 88 and 84%.

## Which multicasts a late primary leaves to the senders

A primary whose commits are 50 ms late leaves [all multicasts](multicast-source.md#large-clusters) to the senders. Those of a rarely used group lack its members' keys, so the overload raises its own cost.
Commit 521a709d left them the groups with another recent message first. The others followed once the credit had fallen, and had a reserve in the budget. **It was undone.**

| Simulated at twice the load for 6 s | Variant | Acknowledged during; in the next 3 s; in the 3 s after those, % | p50, ms | Key agreements per send |
|---|---|---|--:|--:|
| Busy hosts: `--rate 3000 --core-divisor 18 --peers-per-shard 25` | Before | 92.6; 97.8; 100 | 293 | 3.7 |
| | 521a709d | 95.0; 96.0; 100 | 114 | 1.8 |
| Saturated primaries: `--rate 6000 --core-divisor 11`, two seeds | Before | 71 and 65; 75 and 52; 92 and 85 | 2,384 and 3,235 | 2.8 and 2.7 |
| | 521a709d | 65 and 56; 55 and 65; 88 and 84 | 2,960 and 2,971 | 2.7 and 2.6 |

Both rows of the first case had an earlier form of the faster credit. Before the surge, its p99 fell from 446 to 54 ms. **It is a trade-off:** a primary that lacks CPU time itself acknowledges less during the overload.
The guess was that the fleet is the first case, because its primaries take under a third of a core. Two tenths on the same slow machines, without LTO, showed both (measured, one run each):

| Build | Acknowledged under 1% loss, % | At twice the load, % | Key agreements per send there |
|---|--:|--:|--:|
| 9b7fa520 | 99.4 | 51 | 4.9 |
| 320a583b, with that commit, the two fixes for loss and many other changes | 96.7 | 57 | 3.2 |

In both, the logged refusals were nearly all pauses of primaries whose commits took over a second. So on those machines the loss overloads the busiest primaries, and the sender's rules above are not the cause.
The other changes may have caused the difference, but this one keeps work on such a primary. Handing over the rare groups at a delay between 50 ms and an overload was not tried.

A reserve of 500 ms, which a primary's own key agreements cannot exhaust, gave 67 and 60% in the second case, and twice the shedding.

## What stands in the way

The second case refuses sends before its surge, at over five key agreements per send, and has not recovered 6 s after it. Primaries move meanwhile, and each successor starts without keys.
