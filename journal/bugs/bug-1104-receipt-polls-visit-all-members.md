# 1104: Waits for a large group's receipts saturated each primary in turn

**Found by.** A tester, which was a model.

**How it showed.** 500 waits on a group of 200,000 made other groups' sends take 427 ms on average.

**Cause.** Each poll visited all recipients twice, and sorted the pending ones, even for a page of ten.

**Fix.** Each chunk of up to 256 recipients caches its counts as a step function of the sequence, and any change of the chunk discards that. A poll searches each chunk's steps, and its page skips the chunks without a pending peer. A cache of whole answers would not help, because the waits have different sequences. Pacing the polls would delay the same peer's sends, which bug 533 forbids.

**Cost.** 16 bytes per chunk, and so per group. A chunk that has been polled keeps up to 48 bytes per membership until it changes. A poll still visits every chunk, and after the acks of all members it computes all steps again.

**Test.** `poll_of_receipts_visits_no_unchanged_member` in crates/shard/tests/host/large_groups.rs, and `pages_of_receipts_follow_each_change_of_the_recipients` in receipts.rs.
