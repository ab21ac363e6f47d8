# Bug 140: After a start from images, a purge hides the reused sequences from a running library

**Found by.** A model that tested the fix of bug 130.

**How it shows.** All nodes start from images without `cluster recover`, save new messages, and purge them before the client reconnects. Its gap omits those up to its position.

**Cause.** A shard finds a fork point by the age of its retained messages, as in [127](bug-127-cursor-hides-gap-of-expired-sends.md), whose rule needs a known loss. This is a case of [109](bug-109-crashed-peer-accepts-fork.md).

**Fix.** At its first send or skip of a generation, a group records its last sequence. It keeps eight such entries. The row of an archived former member with unacknowledged messages has a copy, because a deleted group leaves memory.
A position from before more than eight generations with sends is still checked by the retained messages and by the rule of 127.

**Rejected.** Applying that rule always: it gives a gap for messages that were read, after any ordinary restart and purge. Recording at each purge and expiry: messages for dormant members are never retained.

**Cost.** 24 bytes of memory per group, and up to 128 more after restarts of the cluster. About 5 bytes per entry in its record and in such a row. These are computed, not measured.

**Test.** `fork_point_outlasts_the_later_messages_and_their_group` in crates/shard; `test_gap_of_a_purge_includes_the_reused_sequences` in sdk/conformance.
