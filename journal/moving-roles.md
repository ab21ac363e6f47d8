# Roles that move, and the fleet's start

## Problem

A [rolling restart of the slice](slice-operations.md#a-rolling-restart) failed 0.38% and 1.3% of the sends. In [the full run](full-load-fleet.md), the controllers had four leaders within 2 s, and the start took 170 s.

Unless it says otherwise, each figure is one run, and a measured one is from a machine that other work kept busy.

## A rolling restart

300 nodes in six drivers on four cores, at 1,000 sends/s, failed no send. But all shards that changed their primary in the first seconds stalled for 2.8 s.
The first nodes of a cluster hold its votes and its first eight shards, so a restart in the order of the start stops most holders of a role within seconds. That showed two faults.

**The leader's handover stalled every commit for 1.2 s, twice in a row.** raft-rs asks a successor once to campaign. By inspection, that ignores the request if it arrives together with the commit of a change of the voters,
which draining voters cause all the time. The leader proposes nothing until the transfer times out. It now repeats the request with each heartbeat.

**A stopping primary resigned before the controllers knew of its drain.** In a large cluster, a drain waits up to 100 ms for its batch, and a resignation does not. That had three effects.

- The shard stood still for as long as the controllers did.
- The primary chose a successor that the controllers did not prefer, so a second handover followed.
- The controllers took the resignation for a stalled disk, and moved all roles off a healthy host. In one run of the tenth, that was two of the six hosts that lost their replicas for slowness (measured).

The primary now serves until its assignment no longer names it as a target.

| Measured on one machine | Restarts in 60 s | Failed sends | p99; p99.9, ms | Longest stall, ms |
|---|--:|--:|---|--:|
| d7d182dd | 180 | 0 | 328; 2,228 | 2,788 |
| With the repeated request, and the changes to the election and the start below | 300 | 0 | 311; 459 | 731 |

Simulated by `listcast-sim fleet moving-roles --peers 1200 --groups 8000 --rate 3000 --core-divisor 12 --restart-percentage 2 --phase-seconds 6`. The second build also has the changes for slow hosts of b0f59f44.

| Seed | p99 without faults, ms | p99 in the restart, ms: before; with the later resignation | Longest stop, ms | Sends acknowledged in the restart, % |
|--:|--:|---|---|---|
| 1 | 38; 36 | 196; 113 | 647; 302 | 100; 100 |
| 3 | 48; 48 | 970; 173 | 2,943; 513 | 100 but for six of a host that was killed next; 100 |
| 2 | 1,499; 519 | infinite; infinite | 2,452; 6,043 | 94.8; 96.7 |

With seed 2, one shard is at its capacity without any fault. **A restart still fails sends there.** On one machine, the restarts raised the nodes' CPU time by half, which is 0.18 s for each.

## Four leaders in 2 s

A new leader sorts every storage peer by load before it sends its next heartbeat. At 150,000 peers, that took 180 ms of CPU time (measured), and the election timeout is 300 ms. So on a busy host each winner was deposed in turn.
A run of the tenth showed it too: 0.41 s after a killed leader had been replaced, its successor was.

| Change | Its own gain |
|---|---|
| The gap between two leaders lengthens the election timeout, as a gap within one term already did | In the controllers' model, a winner that stalls for 700 ms stays. The price is that a second failure within about 5 s is noticed up to 0.7 s later |
| The tree of loads is built from sorted peers | 176 to 186 ms became 24 to 36 (measured, three runs) |

A wrong guess was the snapshot for a new voter. It takes 12 ms to encode.

## Lost hosts

In the simulated runs above, the loss of a host with a primary failed no send with seeds 1 and 3, and with seed 2 only in the first build. The p99.9 of that phase was 0.4 to 0.5 s, and 2.1 s with seed 2.
The full run acknowledged 99.45% before its three machines were destroyed and 99.44% afterwards, so its failures were not those of the failover. Nothing was changed for it.
A tenth with b0f59f44 acknowledged 99.989% while one machine was destroyed, and its one change of the leader took one election (measured).

The few sends that end as unknown with `invalid_request` occurred only in the last phase with churn. By inspection, those are calls of a killed node whose replacement, another peer, starts before they time out.

A saturated host was probed about once a second for each of its peers, and each probe costs it up to three key agreements. A peer without a role that has answered late is now probed again only after its host's
[grace period](failure-detection-under-overload.md). In `fleet slowed-hosts`, that halved the probes of the one seed of two that saturated a host, from 167 to 83, and the p99 of the healthy senders went from 1.6 to 1.5 s and from 1.4 to 1.1 s.
The price is that the death of such a peer is noticed up to 5 s later.

## The start

The benchmark starts a few nodes at a time on each machine, so a machine needs 300 times the duration of one start, divided by that number. On the tenth, machines that started 4 at a time took 37 to 61 s,
and those that started 16 took 25 to 44 s, in the same run (measured). Up to 10 s of that are the first downloads of the padded directory.

The full fleet has 2,000 starts in flight, and the leader spends about 0.26 ms on each (measured, with an exit). `listcast-sim fleet growth --hosts 500 --start-concurrency 4 --core-divisor 5 --sync-ms 60` gives the 1.5 s per start of the full run.
Those parameters were chosen, not measured. A peer repeated its request after 100 ms, to up to nine addresses, and the repetitions filled the leader's batches and its socket.

| Simulated, each row with those above it | 8,000 peers, 4 at a time: p50 of a start; all ready, s | Datagrams to the leader per peer | 10,000 peers, 8 at a time |
|---|---|--:|---|
| Before | 1.47; 6.9 | 18.3 | 4.22; 11.8 |
| The leader queues one request per process, and asks for a download without a commit. The request after the download is repeated after 500 ms | 1.07; 6.9 | 14.2 | 2.74; 10.8 |
| Every request to a known leader of 256 peers or more is | 0.90; 6.2 | 11.2 | 2.23; 9.8 |

These runs are short, so their first wave decides when all are ready. More starts in flight than the leader takes lower its rate.

**The tail is the backoff.** A saturated leader drops about half of the hellos. With delays that double, the unlucky peers wait up to 30 s at a time, and hold their machine's next starts back.
The delay now doubles with every second attempt. Simulated with `--start-concurrency 6 --core-divisor 3 --sync-ms 10 --offer-directory`:

| Peers | Doubling | p99.9 of a start, s | All ready, s |
|--:|---|--:|--:|
| 45,000 | With each attempt | 18.1 | 24.7 |
| | With every second | 14.8 | 23.6 |
| 150,000 | With each attempt | 40.4 | 68.4 |
| | With every second | 30.3 | 55.5 |

## What stands in the way

- The leader accepts 4,000 handshakes a second, and a third of its CPU time is their cryptography (measured). So 150,000 peers need 38 s at least. An admission through a neighbor on the joiner's host would remove that, and needs a new message.
- A machine of the tenth started at most 15 nodes a second. Following the other admissions adds about 21 s on 4 cores (extrapolated from [3.7 µs each](directory-at-scale.md#results)).
- A leader that is saturated cannot tell a peer when to return, because it drops the hello before it knows the peer.
