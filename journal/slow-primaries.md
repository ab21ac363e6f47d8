# Primaries with a slow CPU or link

[Slow hosts](slow-hosts.md) has later changes for primaries that are very slow or busy.

## Problem

A primary that lost 10% on all links kept its roles, and one that shared its core kept them for 9 s. Every round trip had to be 100 ms late for 1.5 s, but such a primary
has many fast round trips. The threshold was high because a verdict also moved the host's replicas, and only 1% of the hosts could have one at a time.

## Design

A slow primary now only hands over, which copies nothing. So the test can be sensitive, and an eighth of the hosts can fail it at once. If the host is also a slow backup, its new primaries have it replaced as before.

- The primary compares its round trip to its fastest follower with that follower's round trip to the next, every 15 ms. It does so only while appends are late or packets are lost, and once per process.
- A round trip is late at three times the followers' median plus 8 ms. The primary is slow if its late share of the last second exceeds a twelfth plus four times the followers' share of the last 3 s.
- The controllers act on the second report, 250 ms later. By then, an overload of all hosts has shown in the others' reports.
- A shard whose slowness has followed it through two moves stays.

## What failed

All simulated, with 10% loss at one, 3 of 60 or all of 16 hosts.

- **Probing only after a late append.** Copies hide most losses of appends, so 4 of 6 lossy primaries were not replaced within 2 s.
- **Comparing the 90th percentiles of one second.** With loss everywhere, roles moved in 5 of 30 seconds, because a second had only about ten samples. Comparing counts left 2.
- **The longer history of the followers** ended those handovers, but the older rule for backups still evicted two hosts by chance. It now rests while even the fastest followers are often late.
- **Comparing each host's latest latency.** Under overload, three of five primaries reported. One low report made the other two outliers, and their handovers raised the p99 to 4.5 s. A host now keeps its peak.
- **Moving a shard whose own load made it late.** A flooded group moved four times, because its latency doubled on the way, and its delivery p99 passed 1 s. A process that replicates 1 MB/s or more
  now needs even its fastest round trip to be 100 ms late. That threshold is a stand-in for the CPU time that the process gets, which the core does not know. Such a primary keeps its role under mild slowness.
  It still reports, because its silence made a slightly less busy host look like an outlier.
- **Any report as the confirmation of the next.** Two primaries had reported 25 and 34 ms at the end of one burst. At the onset of an overload 1.8 s later, their first reports of 150 ms counted as confirmed,
  before the third primary had reported. Both handed over, and the delivery p99 was 2.2 s instead of 0.9 s. The earlier report must now have at least half the latency.
- **Counting only the entries as a process's own load.** A primary whose host sealed or repaired segments handed over in nearly every run, which restarted the transfer. Its copies and backlogs now count too.
  Counting them when they are queued, and not when they are transmitted, changed little. Some handovers remain where a transfer fills the link's queue in bursts: 5 in 20 runs.
  A primary whose copies filled an uplink of 250 kB/s still handed over, below the limit of 1 MB/s. A process that transfers more than it replicates now counts as busy at any rate.
- **Counting a probe whose two round trips are both late.** The asked follower's full link delays both, and the followers' longer history hid that at its onset.
- **Judging the backups from a late primary.** Its full uplink dropped mostly the appends of one backup, which then lost its replica. The rule for backups now also rests while the primary finds itself slow.
- **Always probing the two fastest followers.** A lossy primary cannot rank them. With 3 of 60 hosts lossy, one primary compared itself with another lossy host, which excused it for over 2 s.
  After a late round trip between two followers, probes now prefer the others for 3 s.

## Results

Measured with nine storage processes on a shared machine, and batches of 64 sends with pauses of 2 ms. One run each.

| Fault | 0.4.0 | Now |
|---|---|---|
| 10% loss to and from a primary | Kept its role for all 10 s | Handover after 1.1 s |
| Its core shared with 12 busy loops | Kept its role for all 15 s, with pauses of 10 ms | The same with those pauses. With pauses of 2 ms, a handover after 4.4 s |

The last row misses the target of 2 s. The scheduler favors a process that mostly sleeps, so the batches' median only rose from 10 to 15 ms, which is near the margin.
In the simulator, a process that runs once in 30 ms hands over within 2 s.

The rules for slow disks and backups are unchanged, and known issue 352 remains.
