# Bug 217: A repeated revocation left the peer in a group

**Found by.** A model that tested rollbacks.

**How it showed.** An admin added a revoked peer to a group. A second `peer revoke` succeeded, and the peer stayed a member.

**Cause.** The leader did nothing for a peer that was already revoked, or whose decommission some shard had yet to finish.

**Fix.** Each command lists the peer for the shards again.

**Cost.** A repeated command makes each shard scan its groups again.

**Test.** `repeated_revocation_is_listed_for_the_shards_again` in crates/controller.
