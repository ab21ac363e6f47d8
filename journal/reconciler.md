# One position, and one reconciler

## Problem

A primary had six mechanisms for events that a member had missed: audit, push, notify, repair, host repair and lost statuses. Each had
its own trigger and pacing. Joins and leaves were not acknowledged, so an event that was written to a socket counted as read, and a
leave without a later message could be lost. Reports must cost under one datagram per send, also when every member talks to 300 primaries.

This replaces the decisions of [membership-audit.md](membership-audit.md) and [large-group-repair.md](large-group-repair.md), and the pushed state of
[member-state.md](member-state.md). [The manual](../docs/internals/delivery.md) describes the result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| The order of joins and leaves | A sequence of their own, which would put holes into the messages' sequences; the pair of a sequence and a log index | The pair. A member's next event is then a function of its intervals and its position |
| A new process and the first message of an idle group | Every shard greets it with all of its groups, which needs an index of all memberships; a fetch, which costs a round trip; a mask in the multicast | The mask, 64 bits. A false positive costs that round trip |
| Finding an arrival's groups | A scan, 50 times a second; an index of all memberships; an index of the peers that a check found behind | The last |
| Logging acks | An entry per report; an entry per batch of checks | Per batch: 1.02 entries per send (measured, 3,000 peers). A failover loses the unlogged reports, and the new primary asks again |
| Reports | Direct: up to a datagram per position, of which a send has 7.3 (measured); through a relay | A relay: 0.49 frames per send (measured). With 300 primaries, a relay for 2,048 members sends 1,200 frames a second or more, against the 2,560 that it gets (estimated) |
| Their MAC | HMAC-SHA-256; SipHash-2-4 | SipHash. A key is used once a second, so HMAC's key schedule dominated |
| Expiry for a live member | By the primary's clock; only after the member confirms that its application is idle | Confirmation. With the clock, a member of 200,000 groups that acked steadily got gaps (measured) |

## Wrong guesses

- **Fetches would cover a sender that dies before its multicast.** In a group of 550, that took up to 1,456 fetches and 1.9 s. With a confirmation
  from the sender, it takes none and 0.8 s (simulated).
- **A fetch spread of 50 µs per member.** With 40,000 members and dying relays, the last member's p99 was 1,846 ms. With 10 µs and a later
  threshold for repairing the whole group, it is 536 ms (simulated).
- **One byte budget would pace everything.** It capped a lone reader at 125 MB/s: 50,000 messages of 4 KB took 1.8 s, and 0.78 s without the cap.
  A few readers are bounded by their own windows.
- **A missing report means a lost message.** An overloaded primary drops reports itself. On 3,000 peers, it then sent 52,000 notifications in 15 s, amid
  95,000 fetches, and stayed overloaded at half load (measured). Reminders now yield, and fetches back off per primary rather than per group.
- **Reads of a few rows are cheap.** Each decoded a whole block of each segment, so 100,000 short backlogs took 18 to 23 s. Decoding only the
  requested rows gave 7 s, and fetching in the order of the rows, with one block cached per segment, 4.6 s. The previous store took 3.1 s (measured, on a loaded machine).
- **A member can decide that it has stalled.** It does not know a group's own retention period. It now reports its idle time.
- **A position only advances.** A shared subscription rewinds a group, and a partly delivered batch then passed its dropped messages off as
  replaced. The black-box test found 69 lost messages.

## Catch-up against sends

Eight members that subscribed to a million groups under load acknowledged millions of `joined` events at once, and sends failed. Three limits were added: a check budget per
process while it serves calls, the bulk lane for bursts of reports, and pacing of the membership events from before a subscription. Measured, one run each, over 20 s:

| Setup | Limits | Acknowledged sends |
|---|---|--:|
| One overloaded machine, 20,000 sends/s | A budget of 10,000 checks/s, and the bulk lane | 38% |
| The same | Those, and 5,000 groups/s | 79% |
| 8 machines of 2 cores, 10,000 sends/s | None | 85.5% |
| The same | As shipped: 5,000 checks/s, the bulk lane and 1,000 groups/s | 94.0% |

So the collapse is reduced, not removed. With the limits, sends were served for 8 s and then failed for about 10 s, and the slowest delivery took 30 s. The cause is not traced,
and there is no control run without the events.
