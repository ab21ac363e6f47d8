# Bug 408: A returning member got no backlog after an unrelated peer had restarted

**Found by.** A model that tested the features of groups.

**How it showed.** Two peer IDs shared 28 hash bits. One restarted while the other was down and owed a message. The second then got no event when it returned.

**Cause.** `LagIndex::take_groups` removed the keys of every peer with that prefix, and only the arriving peer's groups were watched again.

**Fix.** An arrival only reads the index. The sweep, which looks at all recipients with the prefix, is the one place that removes a key.

**Cost.** An arrival may look at groups in which the peer has caught up. The sweep bounds their number as before.

**Test.** `returning_member_is_notified_after_a_peer_with_the_same_hash_prefix_has_arrived` in crates/shard.
