# Release 0.5.0 on the slice

## Questions

1. The session layer, the allocator and the prefetching were measured on dense nodes. With 256 nodes on one machine, they seemed to cost 3%. What do the cold nodes of a sparse fleet pay?
2. Do sealing, dropped rows and repair work on separate machines under churn, with every message retained, and what do they cost a send?

## Results

Measured on one slice whose machines had a fifth of their time stolen: the floor's p99 at full load was 478 ms. So the tails say little. One run per row, at full load with churn for 40 s, without link-time optimization.

| Build | Retained | Acknowledged, % | p99, ms | CPU of the nodes per delivery, µs | Datagrams per send |
|---|---|--:|--:|--:|--:|
| 0.4.0 | For departed peers | 99.93 | 934 | 140 | 14.7 |
| b0530701 | For departed peers | 99.85 | 999 | 141 | 14.7 |
| b0530701 | Everything, after a preload of 3 GB | 99.85 | 2,621 | 160 | 16.5 |
| 67a03603 | The same | 99.33 | 2,163 | 163 | 17.1 |

1. A sparse fleet's CPU time per delivery has not changed.
2. They work: with runs of 32 MiB, the last row had 1,351 segments, and all of its 15.6 million deliveries were right, including the absent members' 3.3 GB in 23 s.
   The CPU time is 1.16 times a young cluster's, within the target of 1.2. **The p99 and the acknowledged share miss their targets** of 1.2 times and 99.99%. The preload is a hundredth of the slice's share of a day.

## A member waited for minutes after a slow primary

The preload saturates the slice. In its first run, 21,815 deliveries were outstanding 60 s later, and 9,600 of them or of later ones still were when the run ended. In a second run, the last one took 37 to 68 s.

The first guesses were a starved backlog lane and slow reads of segments. But the absent members read the same segments quickly, the one primary concerned had no queue, and the waiting members sent no fetch.
A backlog's fetch had a timeout of four times its stream's shortest latency, and that latency counts from a request's first transmission. So one answer after a long stall made the next lost fetch wait four times as long.
That part of the timeout is now at most 4 s. A unit test shows the cause, and the one run since then had every delivery 0.8 s after the preload.
