# Bug 538: Receipts reported nobody as pending after a pending membership was dropped

**Found by.** A model that checked its record of clients' requests against the promises.

**How it showed.** An offline member was owed a message, and was removed. Eight periods later, a wait for its receipts ended with nobody pending, although that peer had received nothing.

**Cause.** `long_absence` replaces such a membership, and the group kept nothing of it.

**Fix.** A group records the last unacknowledged sequence of any membership that it drops, and refuses the receipts up to that one as `invalid_request`.

**Rejected.** Keeping each such peer in its group until it acknowledges `long_absence` needs unbounded memory for peers that never return, which is what the drop exists to prevent.

**Cost.** 8 bytes per group. Those old messages have no receipts, also once the peer has returned. Memberships that earlier releases have dropped left no trace, so they are still omitted.

**Test.** `receipts_are_refused_once_a_pending_membership_is_dropped` in crates/shard/tests/host/absences.rs. The simulator's checker no longer excuses a dropped peer's absence from the pending ones, and demands a cause for each refusal.
