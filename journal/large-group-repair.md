# Repairing a large group that has fallen behind

Replaced: see [reconciler.md](reconciler.md).

**Problem.** A real group of 40,000 still lacked 665,000 deliveries a minute after 15 s at 10 sends/s. A group of 8,000 on 8
cores showed the same: 74% of the sends acknowledged, and deliveries up to 66 s late (measured). The primary answered each
fetch by itself, with up to 256 KiB, and members repeated theirs every second. Twelve fetches of one sequence made it multicast
that one message to everybody, so a hole of 30 messages took many rounds.

`listcast-scale large-faults --peers 12000 --groups 100 --members 8000 --faults dead-senders` makes such a hole.

| variant (simulated) | last member | fetches | multicasts | from the primary | bytes per delivery |
|---|---|---|---|---|---|
| before | 26.1 s | 9,508 | 85 | 83 MB | 13,537 |
| queued fetches, batches, a sample, backoff | 4.8 s | 257 | 9 | 5.8 MB | 4,555 |
| **the same, with the bounded fetch rate below** | **5.1 s** | **281** | **9** | **6.7 MB** | **4,560** |

The sends themselves take 3 s of those times. journal/release-0.1.0/large-groups.md has the rules.

## Choices

- **Batches sweep upward and start again.** Serving the lowest request first lets one long backlog starve everybody. Serving
  the oldest first never merges members that are behind by different amounts. Both were rejected on paper.
- **Only the members whose timers fire first count as a sample.** Counting all fetches would resend a backlog to 40,000
  members when three hosts return with 120 of them.
- **A member names its highest hole.** Otherwise a repair repeats every message that is merely late.
- **A queued range is checked against the cursor again in each round.** Reading a trimmed message marks the copy as damaged.

## The first version failed at 40,000

It passed at 8,000 real peers and in every simulation. The hole timers still assumed that the primary's multicast arrives within
the 440 ms in which the number of fetchers grows from 20 to 40,000. On an overloaded machine it does not. In 10 s the members sent
105,000 fetches, of which the primaries served 3,900, with 284,000 retransmissions, 311,000 detour probes and 40,000 suspicions.
Sends failed, and a new primary's notification started it again. The simulator cannot show this, because computing takes no time there.

Two more faults showed in that run. Deliveries came in waves 42 s apart: a send whose caller had timed out had no fan-out, and
only the regular check announced it. And nine members missed the last announcement, so the check failed with 140 deliveries missing.

So the timers are now spread to about 8,000 fetches a second, those fetches are unreliable, and signs of a loss bring three early
checks. **The price:** an isolated loss in a group of 40,000 is repaired after 2 s on average instead of 0.6 s.

| real peers, 10 sends/s (measured, one run each) | cores | acknowledged | fetches sent | result |
|---|---|---|---|---|
| 8,000, before | 3.4 | 74% | | up to 66 s late |
| 8,000, first version with shared relays | 4.8 | 100% | | complete; slowest 10.6 s |
| 10,000, final | 7.3 | 100% | 20 | complete; slowest 1.7 s |
| 40,000, first version | 8 | 7% | 74,452 | **140 missing** after 90 s |
| 40,000, final | 14 | 45% | 3,170 | complete 80 s after the load |

Other work kept the load average between 100 and 280, so the rows had different shares of the machine, and no change's own gain
can be read from them. The last two also differ by the transport's and the controllers' overload changes. A third run of 40,000
never started: all peers asked for admission at once, and the controllers lost their leader about three times a minute. The embedded
driver now admits 200 per process at a time. The one start since took 199 s, and still had elections.

## Half of the members dead

Relays give up on the branches that use all their retries. With one send there is no later message, so those members waited
20 to 31 s in a group of 8,000. The early checks make that 4.8 s, and 6.1 s for 40,000 among 150,000 peers (simulated).

## A few members behind

In the full fleet, the last of 40,000 took 15 s under churn. Simulated churn did not show it, even at 30% a minute: the last
established member took under 0.4 s. A simulated relay forwards in the instant in which it acknowledges, so its death loses nothing
that its parent does not reroute. The fault `dead-relays` drops a relay's frames for the 50 ms before its death.

A log of every fetch then showed the cause. Nine deaths left 1 to 23 members without a message, and the last of them waited up to
4.2 s for its own timer. No fetch was repeated. The simulator has no overload, so the last column forces the timer's overload branch.

| variant (simulated, run I of journal/release-0.1.0/large-groups.md, one seed) | last member, p50 | p99 | fetches | p99 with that branch |
|---|---|---|---|---|
| before | 3,300 ms | 4,282 ms | 66 | 16,373 ms |
| the first fetch repairs the fetcher's host | 2,221 ms | 4,121 ms | 10 | |
| **the same, and a departure tells its host to fetch** | **116 ms** | **677 ms** | **66** | **677 ms** |

The guess that the first rule would do was wrong. It cut the wait of 12 or more members from about 4 s to 0.5 s, but four of the nine relays
had one child. It stays for losses without a departure, and for a relay that serves other hosts. The second rule was not run alone. Its
latency is that of failure detection, so **the target of 500 ms is still missed**. Under 4% churn it raises the datagrams per
delivery from 5.70 to 5.73, and adds no fetch.

The timers are unchanged. A member cannot tell whether it is alone, so shorter ones would bring back the storm above.

## The departure rule and dead senders

The departure rule slowed the repair of a whole group. Each dead sender is a departure, so its host is told to fetch.
Run F, simulated with one seed:

| variant | faults | last member | fetches | multicasts | from the primary |
|---|---|---|---|---|---|
| `0c58ca7` | `churn,dead-senders` | 7.7 s | 3,019 | 9 | 6.3 MB |
| `9a4a055` | `churn,dead-senders` | 8.4 s | 2,492 | 85 | 78 MB |
| `9a4a055` | `dead-senders` | 11.6 s | 1,663 | 75 | 60 MB |
| the same without `announce_relay_failures` | `dead-senders` | 6.0 s | 4,824 | 13 | 8.9 MB |

Removing the first-fetch rule as well changes nothing.

A log of every fetch and answer showed that the rule was only the trigger. It told the head to a few hosts, too few for a sample
of 12, so their members fetched one by one for 3.5 s. Rounds to so few members are 50 ms apart, and each allowed six direct answers
of 30 messages: 14 MB/s on a link of 12.5. Those 424 answers were 46 of the 60 MB. Any long hole on a few hosts would do the same.

Now a fetch is queued if one from the same sequence was queued in the last 250 ms, which leaves 31 direct answers. A member repeats
its fetch after 1 s at the earliest, so one that misses the multicast still gets a direct answer once the others have finished.

| variant (simulated, `dead-senders`, seeds 1, 2 and 3) | last member, s | from the primary, MB |
|---|---|---|
| before | 11.6, 5.2, 5.5 | 60, 37, 37 |
| no announcement for a peer that has sent | 6.0, 4.8, 5.7 | 8.9, 9.0, 9.3 |
| **fetches of a shared hole stay queued** | **5.8, 4.7, 4.6** | **12, 12, 13** |
| both, seed 1 | 5.9 | 4.3 |

With `churn,dead-senders`, the chosen variant takes 6.0 s and 17 MB. Run I is unchanged: p99 677 ms and 66 fetches.

- **The bytes regressed with every seed, and the latency with one.** In that run, four members still fetched after the others had finished.
- **Skipping senders was not kept**, although it saves 8 MB more. It needs a list of each group's recent senders, and a relay that
  has also sent would be repaired by timers again.
- **A wrong guess:** that a second sample fails to extend the ranges of the first. Extending them changed no figure with seed 1.

## Not fixed

Nothing tells the primary that the fan-out is behind, so it accepts sends that the relays can only queue: 960 MB in the last run.
