# Bug 533: Waits for receipts made the sends to a large group time out

**Found by.** A model that tested the stated limits.

**How it showed.** Four peers waited for 4,000 receipts each in a group of 40,000 members. All their sends to it ended as `unavailable`.

**Cause.** Each wait asks the shard repeatedly, and each answer scans the recipients. A peer's calls to one group are ordered, so a send queued behind a call of every wait.

**Fix.** At most 64 waits of a peer and group ask at a time, in turn.

**Cost.** With thousands of waits in one group, each asks once per 64th of their number of round trips, so it can notice the last ack later.

**Test.** `waits_for_receipts_take_turns_so_that_a_send_does_not_queue_behind_all` in crates/member.
