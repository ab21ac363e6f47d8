# Bug 534: A retry that kept ending as unknown was saved twice

**Found by.** A model that followed up a lead about the fix of [bug 527](bug-527-upgrade-refuses-true-retry.md).

**How it showed.** 11f5469 saved a keyed send as sequence 1. After the upgrade, the sender repeated it once a second for as long as the outcome was unknown, as the manual says. After one retention period it was saved as sequence 2.

**Cause.** That outcome never resolves, so the retries outlasted the key.

**Fix.** Each such answer starts the period of its key again ([bug 540](bug-540-unknown-retry-renews-other-keys.md)).

**Cost.** That key stays while its sender retries. Such a sender never gets past the send unless it stops at `idempotency_conflict`, which the manual now says. Bug 527 explains why no other answer is safe.

**Test.** `retry_that_keeps_ending_as_unknown_is_never_saved_again` in crates/shard/tests/host/upgrades.rs.
