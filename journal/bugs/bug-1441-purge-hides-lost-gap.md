# 1441: A purge after a restore hid the `lost` gap

**Found by** a tester, a model, on real nodes, as the rest of [1419](bug-1419-late-member-gets-expired.md).

**Cause.** A purge drops the skipped sequences like an expiry, and the fix of 1419 covered only the latter.

**Fix.** Any dropped range that includes their end is `lost` up to there, for peers and for devices.

**Test.** `purged_sequences_of_an_accepted_loss_are_a_lost_gap` in crates/member.

**Cost.** The purged messages before that end are a part of the `lost` gap.
