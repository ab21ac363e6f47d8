# A lane that yields to live traffic

**Problem.** Each member that fetched a backlog was one loss-based flow. Beside 20 of them, the one flow that carried the live multicasts into their site got a twenty-first of the link.
Its messages came late, every member fetched them too, and the site never recovered ([842](bugs/bug-842-small-site-never-catches-up.md), [858](bugs/bug-858-stalling-member-blocks-site.md)).
The member tried to notice that from late multicasts, which made a second congestion controller above the transport's. Strict priority between lanes does not help, because the flows come from different processes.

**Decision.** `Lane::Backlog` has its own window, which shrinks when the path has a queue, before anything is lost. LEDBAT (RFC 6817) has the same aim. The bytes of the other lanes do not count against it, and it does not count against theirs.
It may reach 2.5 MiB, which is 100 Mbit/s at 200 ms. For that, a link may have 2,040 segments in flight instead of 1,024.

All figures are simulated, by `crates/transport/tests/transport/backlogs.rs`. The link's queue holds 50 ms. Shares are of the bandwidth that the live frames leave, and headers take 7% of it.

| Path | Backlog's share | Highest delay of a live frame |
|---|--:|--:|
| 100 Mbit/s, 30% live, round trips of 1, 60 and 200 ms | 90%, 92%, 89% | 12, 16, 36 ms |
| 32 Mbit/s, after the round trip has risen from 20 to 100 ms | 92% | 18 ms |
| 12 Mbit/s, 65% live, 20 backlogs | 83% | 206 ms |
| The same on the bulk lane | 248% | 14 s, and rising |

## What failed

The last case but one took five attempts. The difficulty is that a flow which starts beside a queue takes it for the length of the path.

| Attempt | Live delay | Why |
|---|--:|---|
| A threshold of 20 ms above the shortest round trip of the last 3 to 6 s | 9.4 s | The shortest round trip rose to 33 ms, so the threshold was beyond the end of the queue |
| Deeper reductions of small windows | 5.0 s | The flows reduce at different times, so the queue never drains |
| A quarter of the least rate | 3.5 s | The same |
| The shortest round trip is forgotten slowly, and the small windows of a process pause together | 3.2 s | Once the live flow is behind, it keeps a queue of 27 ms by itself |
| A threshold of 8 ms, without and with the pause | 0.8 s, 0.2 s | A loss-based flow varies its queue by 30%, and that now exceeds the threshold |

We first guessed that losses would correct a wrong estimate. They do not: at one loss in 500 packets, a flow of 40 packets a second sees one every 12 s.

Forgetting slowly stopped a backlog for 17 s after its route became 80 ms longer, which was [865](bugs/bug-865-longer-route-slows-backlog.md) again. A queue varies and a route does not, so a steady delay at the smallest window now counts as the route at once.

At 200 ms, one loss in slow start left the window at 55% after 8 s, because it grew by a sixteenth per round trip. The growth now rises while the path shows no queue.

With 30 ms of jitter and no queue, the window then stayed at 1% of the link, which was [855](bugs/bug-855-late-multicasts-stop-fetches.md) again. A queue delays two datagrams that leave together about equally, and jitter does not.
So even the smallest window sends pairs, and the threshold is at least four times their recent difference. That path gets 81%. Peak-holding the difference took one change of route for jitter, and gave 61% after it.
These changes moved the rows of the first table to 88%, 93% and 84 to 87%, with live delays of up to 44 ms.

**Cost.** A link has about 100 bytes more. A backlog gets little while other traffic keeps a varying queue on its path, until the estimate has followed it after about 20 s. The pause is common only to the flows of one process.
