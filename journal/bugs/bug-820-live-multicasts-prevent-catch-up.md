# 820: Live multicasts kept a member from catching up

**Who found it.** A model, testing the fix of [803](bug-803-members-never-catch-up.md) on real processes.

**How it showed.** After 8 s away, a member whose link carried 1.75 times its group's rate fell further behind for good.

**Cause.** A member buffers 3 MiB of live messages and discards the rest, which it fetches later. So its link carried each message twice.

**Fix.** After an answer that leaves a member further behind than it can buffer, the primary omits it from the group's multicasts, until an answer no longer does or for 5 s.
To the member, that is a lost multicast. On the same link, it now catches up within 20 s.

**The lag of many groups together.** The primary sees one group's lag, and only the member knows the sum. With 16 groups on a link of 1.5 times their rate, three causes were measured on real processes:

| Cause | Change | Lag after 40 s, from 12 s |
|---|---|---|
| The buffers were full although no group was 3 MiB behind | A fetch of a backlog declines multicasts from 768 KiB of buffered messages on. The omission lasts until a fetch no longer declines, an answer reaches the last message, or for 120 s | 18.6 s |
| The sender had a sixth of the link, so its multicasts arrived seconds late. Each one cancelled the fetch in flight, whose answer was then discarded | Such a fetch is kept, and it declines also while answers are slow | 3.8 to 5.5 s |
| Groups that had caught up went back to multicasts, which were again late and fetched twice | While any backlog makes answers 250 ms later than the network's round trip, every fetch of a small group declines | Under 2 s, after 35 to 40 s |

Slow answers alone are no reason to decline: an overloaded primary would then have to serve the live traffic too.

**Cost.** One more pass over the destinations of each send while a member is omitted, and one byte per fetch. While its link is saturated, a member gets the messages of the groups in which it has missed one by fetches, about a second late.
Two members that share answers in 16 groups receive 1.14 and 1.28 times their payload (simulated), about as before.

**Tests.** `member_that_catches_up_slowly_receives_each_message_once` and `member_that_lags_in_many_groups_together_receives_each_message_once` in `testing/sim/tests/scripted/network.rs`.
The second counts 7,581 bytes per message of 4,096 without the fix. The simulator has no slow link to one peer, so only the script showed the other two causes. It passes too narrowly for a test that runs beside others.
