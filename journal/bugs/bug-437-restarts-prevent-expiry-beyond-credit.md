# Bug 437: Restarts kept a stalled subscriber's backlog beyond its credit from expiring

**Found by.** A model that attacked the fix of bug 431.

**How it showed.** A subscriber acknowledged nothing, and its node restarted every 2 s. After ten periods, 80% of its messages were still retained. Nothing was lost.

**Cause.** For the groups that waited for their turn, the first deliveries of each subscription counted as progress.

**Fix.** The node adds up the time in which a subscriber has had no room since the last ack. A waiting group is idle for at least that long. In a process without any ack, the primary adds that time to the earlier processes'.

**Rejected.** Counting from the first delivery after the last ack. That includes absences and waits for the system, so a returning consumer could lose messages before its first ack.

**Cost.** One comparison per flush. Time without a subscriber does not add up, so a consumer that is seldom connected between its crashes still delays the expiry.

**Test.** `time_without_room_and_without_an_ack_adds_up_across_subscriptions` in crates/member. In the finder's script, with a period of 4 s, everything has now expired after 2.6 to 2.8 periods, and after 1.6 without restarts.
