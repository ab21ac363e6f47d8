# Why an overloaded large group fell behind

## Problem

100 nodes on three cores acknowledged sends to groups of 70 to 100 members, while the last member waited up to 27 s. The simulator's `fleet saturated-hosts` shows the same.
A temporary trace of every sequence, multicast, fetch and answer showed these causes.

## Causes and changes

| Cause | Evidence | Change |
|---|---|---|
| A member of a large group fetched one hole at a time, and waited for late multicasts again before each | The members that stood still were primaries, backups and controllers. They get the same CPU time as the others, and had lost over a hundred scattered multicasts. One repaired a hole every 2.5 s | All members together have up to 4,096 fetches in flight. After a direct answer, which only a rare hole gets, a member fetches all its holes at once |
| A hole under 256 KiB took one round trip per 16 KiB | 62 messages took 16 s (simulated) | It is divided from the second direct answer on |
| Answers took the backlog's lane, which yields to any queue | 16 KiB took 2.5 s (simulated) | They take the data lane while the group's window is full |
| The [window](fan-out-window.md) counted the newest message that a member knows of | Later multicasts and reminders overtake those that queue | A report names the message that the subscriber waits for |
| The window never fell under 512 KiB, and released that much every 4 s | That is 30 messages of 4 KB a second, whatever the members take | A report that lacks an overdue message reduces the minimum to an eighth, until the window has had room for 4 s |
| The median of the last 31 reports advanced at every chance majority, so it followed the fastest third | With three quarters of the hosts slow, their members' median was 4.4 s, and 1.6 s with this change (simulated, one seed) | It takes the reports of half the members, up to 255. Fetches do not count |
| [Roles moved](useless-moves.md) all the time | Each move lost multicasts, and gave the group a new window | See there |

Missing reports reduce nothing, so a dead relay of reports does not slow a group. A member with a long backlog, or without room, names no awaited message.

## Results

Measured on a busy machine, in three alternating runs each, with every delivery checked. The new build also has that hour's changes to the senders' flow control. Only the sample count was run by itself.

```sh
listcast bench --nodes 100 --groups 1000 --rate 4000 --duration 20s --large-groups 100,100,70 --large-group-rate 600   # three cores
listcast bench --nodes 50 --groups 300 --rate 1500 --duration 12s --large-groups 50,50,35 --large-group-rate 500       # one core
```

| | Last member, p50, s | p99, s | Deliveries/s, thousands | Acknowledged, % |
|---|---|---|---|---|
| 100 nodes, 9b7fa520 | 18.4; 13.9; 15.7 | 27.3; 22.5; 25.2 | 50; 56; 36 | 60; 69; 52 |
| 100 nodes, now | 2.8; 6.2; 7.3 | 8.4; 18.4; 13.9 | 48; 54; 43 | 57; 64; 61 |
| 50 nodes, 9b7fa520 | 14.7; 11.5; 9.7 | 21.0; 16.0; 14.9 | 15; 16; 18 | 65; 62; 53 |
| 50 nodes, now | 2.5; 6.7; 4.9 | 6.8; 12.3; 9.7 | 21; 22; 19 | 58; 70; 60 |

Simulated, with seeds 1 and 2. 520 members are offered 60 sends of 4 KB a second, and three quarters of them can take about 20.

```sh
listcast-sim fleet saturated-hosts --peers 544 --hosts 16 --members 520 --groups 500 --rate 20 --percentage 0 \
    --large-rate 60 --large-sends 1200 --saturated-percentage 75 --saturated-divisor 40 --healthy-divisor 2
```

| | Slow members, p50, s | p99, s | Last healthy member, p99, s | Catch-up afterward, s |
|---|---|---|---|---|
| 9b7fa520 | 18.9; 18.7 | 41; 31 | 6.2; 9.6 | 30; 21 |
| Now | 1.6; 2.1 | 16; 15 | 6.0; 5.1 | 7.6; 4.8 |

On a tenth of the fleet whose machines were short of CPU time, the p99 of the last of 4,000 members that were never stopped was as follows (measured, one run each, with all changes of that hour).

| | Full load, ms | 1% loss, ms | In the phase after twice the load, ms |
|---|--:|--:|--:|
| 9b7fa520 | 2,359 | 1,343 | 25,690 |
| Now | 604 | 1,802 | 14,893 |
| Now, on the healthy machines | 573 | 672 | 2,687 |

After that run's loss, one phase had 31 s on the healthy machines too. The cause is not traced.

## Costs

- A group whose median member is over about a second late gets refusals at rates that were accepted before, down to 64 KiB per round of reports, or per 4 s.
- Late reports look like late members. A cluster with one relay for its reports can so be slowed by that relay, to the same minimum.
- A report of a member with a hole is a few bytes longer. That needs protocol version 6.

## What stands in the way

**The target of 2 s is missed.**

- **The first window.** A flood gets 512 KiB or more before any report can return, and again after each change of the primary. That is 3 s of work for a group that takes 40 messages a second. A smaller first window would refuse bursts that a healthy group takes.
- **A primary that is saturated by receiving.** With 96 simulated members at a thirtieth of a core each, the 600 offered sends a second alone need its whole CPU time (calculated). The last member's p99 stayed at 36 to 43 s in every variant.
- **The sends' own wait.** In the measured runs, the median acknowledgment took 0.8 to 3.3 s, which the last member's time includes.
- **Reroutes and repairs feed the overload.** The simulated members got 1.37 multicasts per delivery, against 1.15 before.
- **Groups under 64 members** have no window.
