# 833: A member of 1,000 groups never caught up on a slow link

**Who found it.** A model that tested the fixes of the transport and the overlay on real processes.

**How it showed.** After 12 s away, on a link that the live traffic filled to 76%, the lag stayed at 7 to 12 s. A delivery cost 6,000 to 7,000 bytes instead of 4,530.

**Cause.** Each group lagged by only a few messages, so no fetch [declined multicasts](bug-820-live-multicasts-prevent-catch-up.md). They waited for seconds in the sender's queue.
Meanwhile the primary reminded the member, which fetched the same messages.

**Fix.** A link with a lasting backlog measures its rate (`transport/src/delivery_rate.rs`). The last hop of a multicast is dropped if it would wait there for over one and a half
report periods, after which the reminder is about due. The script's member catches up in 40 s, at 4,500 bytes per delivery.

**Cost.** While a link has had a backlog for 500 ms and queues over 0.3 to 1.2 s of data, the excess comes from the primary, by fetches.

**Test.** `member_behind_a_slow_link_catches_up_although_each_group_lags_by_only_a_few_messages` in `testing/sim/tests/scripted/network.rs`. It needs bursts of sends: evenly spaced ones are never queued.
