# One mechanism for catching up

**Problem.** A member that was 3 MiB behind dropped live multicasts, so its backlog grew for as long as the load lasted. Each group had one fetch in flight, in one FIFO queue, and a fixed window reserved the largest payload for each message.
Three mechanisms had grown around that: shared answers with turns and rate classes, omissions with two timers, and a second congestion controller in the member. Bugs 851, 852, 858, 860, 864 and 865 remained, and four of them were regressions of earlier fixes.

## Decision

1. **A member keeps the live messages**, also between subscriptions: 8 MiB in memory, and then a spool of 1 GiB. The range that it must fetch is then fixed, and any spare bandwidth completes it.
2. **It divides that range into fetches**, and keeps a window of them in flight per primary. The window follows the delivery rate, so that the primary's queue holds 100 ms or one round trip.
3. **The transport paces the answers**, on a [lane that yields to live traffic](backlog-lane.md).
4. **Groups are ranked** by whether they are live and by how much they lack. Ranks take turns, and within a rank one group finishes before the next starts.
5. **An answer lists the other members of its site that lack it**, and its receiver multicasts it to them. They keep it wherever they are, so there are no turns and nobody waits.

Relays keep nothing per group. `shared_answers.rs`, `live_priority.rs` and `standing_queues.rs` are deleted.

## Results

Simulated, with `listcast-sim fleet backlog`, `many-groups` and `restarts`, one seed each. The member has 100 Mbit/s. A backlog is 30,000 messages of 4 KiB, and counts as complete once the live messages are current too.
Shares are of the bandwidth that the live messages leave, and headers take 10% of it. "No spool" is the first version with only its memory, and shows what pipelining gives by itself.

| Scenario | 891d658 | No spool | Now |
|---|--:|--:|--:|
| 30% live, round trip of 1 ms | 76% | 84% | 85% |
| 60 ms | 36% | 83% | 87% |
| 200 ms | not within 300 s | 53% | 72%; 83% with three times the backlog |
| 70% live, 60 ms, 10,000 messages | not within 300 s | 21% | 77% |
| 50,000 groups with three messages each, 60 ms | 45 s | 5.2 s | 4.5 s |
| The p99 of 50 live groups meanwhile | 32 s | 1.07 s | 0.91 s |
| 300 of 1,000 peers restart | 0.46 s | | 0.28 s |

At 200 ms, the windows take about 3 s to open. The simulator's restarts cost no CPU, so that row says little.

Measured on an idle machine with `listcast bench --nodes 64 --groups 20000 --rate 30000 --restart-share 30% --downtime 3s`, alternately. The nodes used 70% of their 20 cores, and every delivery was right.

| Three runs each | 891d658 | The first version with a spool |
|---|---|---|
| Missed messages after a return: p50, s | 0.29, 1.08, 0.31 | 0.11, 0.18, 0.12 |
| The slowest, s | 0.52, 2.79, 0.55 | 0.47, 2.05, 0.48 |
| Deliveries per CPU-second of the nodes, before the restart | 18,752, 19,608, 20,182 | 19,200, 20,249, 19,997 |

That is not the slice's 15 s, where starting 900 processes saturated the machines. We have not repeated that run.

One run each on real nodes, over loopback on a busy machine, with a Python subscriber that has 64 KiB of credit:

- With one missed message in each of 200,000 groups, the slowest new message took 0.1 s, and the catch-up 14.9 s.
- With a million cursors and nothing missed in their groups, the first message came 3.2 s after the subscriber began to encode them. The target of 1 s is missed.
- With 20,000 groups at 60 ms and a subscriber without credit, new messages took up to 4.6 s. We suspect the subscriber's socket buffers, and did not confirm that.

The scenarios of 851, 858, 860, 864 and 865 pass on real nodes, and so do those of 803's partition and of 842, the latter also without a spool.

## What failed, and wrong guesses

- **Deleting the omissions.** If live messages take r of a link and leave s, a spool of size S completes a backlog only below S / (r/s − 1). Beyond that, the multicasts waste the link for good.
  So one flag remains: a report declines a group's multicasts while the buffers are full and the group has unrequested ranges. It has no timer, because each report sets or clears it.
- **Keeping is not always better.** It ends a backlog at the same time as declining does, but delivers almost nothing until then. In the test of 852, where the live messages fill 91% of the link, the lag grew to 130 s; under 891d658 it stayed at 8 to 9 s.
  Declining helps only on a link of the member's own, which no peer knows in advance. So a backlog that gets under a quarter of the live rate declines for 9 s, and goes on only while it has half the live rate. The lag then stays at 10 to 12 s, so [852](bugs/bug-852-nearly-full-distant-link-never-catches-up.md) remains open.
  A first version started its trial at half the live rate. Ending one below three quarters of the live rate, over 3 s, let the lag of 852 grow again. Never ending it broke 858: once some members had caught up, the others shared the link with their multicasts.
- **A window that doubles while answers are fast and halves otherwise** swung between 1 and 4 MB at 200 ms, and gave 61%. Sizing it from the bytes that preceded each answer gave 69%.
- **Taking the shortest latency from any answer.** After timeouts, a new stream took its own queue for the path, and kept 1.5 s of answers queued. Only an answer behind under 64 KiB may set it now.
- **Keeping the values of compact groups.** A new subscriber got 2,500 updates of 20 keys instead of 20 values. They are neither spooled nor kept between subscriptions.
- **Dropping excess fetched messages on insertion** could drop the next one before its delivery, again and again. It now follows the deliveries.
- **Small answers never yielded.** When a site's multicasts are late, all its members fetch them in small answers. One of seven runs of 842's scenario without a spool then never recovered, on an overloaded machine. We infer that cause, and did not trace it.
  Such answers now have 16 KiB a second. After a burst of 3 s, three members recover in 45 s to over 60 s with or without that limit, and in 50 s under 891d658. So most late multicasts were still fetched as well.
  A member now learns how late they are from each multicast that overtakes its fetch, and awaits announced messages for 1.5 times as long (`lateness.rs`). The lag of that burst was 520 messages after 40 s without
  it, and 140 after 25 s with it (measured, one run each; the link allows 14 s). The first reminders of a burst still cause fetches, because they all precede the first late multicast.
- **A size limit in proportion to the expected size.** After an answer that spanned a skip or many replaced values, a short range was expected to take under one byte. A limit of 0 asks for no message, so the member stalled for good. A seed found it, after 1,200 had passed.
- **Not built: a stream that the primary pushes.** It needs a cursor per member at the primary, and credit that survives lost frames. Fetches of fixed ranges need neither, and are read in parallel.

## Costs and limits

- A member that is behind holds up to 12 MiB of live and 16 MiB of fetched messages, and writes up to `--spool-size` to its disk. A node that has never had a subscriber keeps nothing.
- A new subscription checks the status of each group with kept messages first, because they may have been purged.
- A restart still checks each cursor with one fetch. Those checks are now the lowest rank, and start in steps.
- On a shared link that live messages nearly fill, a returning member's lag grows until its backlog is complete.
- A slow member's relay queues up to 16 MiB of shared answers for it, some of which the member also fetches.
