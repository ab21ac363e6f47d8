# Bug 645: Overlapping flushes of a group timed out on a healthy cluster

**Found by.** A model that tested the fix of bug 643.

**How it showed.** A subscriber sent an ack and a flush with `groups` for each message. 1,800 of 5,000 flushes failed, and so did those of another connection.

**Cause.** A regression of [643's fix](bug-643-silent-shard-fails-other-clients-close.md). Each such flush raised the group's one target in the current round.

**Fix.** Each has its own positions, and takes no part in the rounds.

**Cost.** 24 more bytes per group of a waiting flush.

**Test.** `later_flush_of_a_group_delays_no_earlier_flush` in crates/member.
