# 1419: A member that returned late after a restore got `expired` instead of `lost`

**Found by** a tester, a model, on real nodes.

**Cause.** The sequences that an accepted loss skips are a span of the backlog, and expire like messages. The member's status then had only `expired_through`.

**Fix.** From protocol version 6 on, the status names the end of those sequences if the member's expired range includes it. Peers and edges report the gap up to there as `lost`.

**Rejected.** Keeping the start of that range too would add a field to every group of a restored cluster. So messages that expired before it are a part of the `lost` gap.

**Test.** `test_restore_gives_lost_gap_to_member_that_returns_after_the_retention_period` in tests/durability/test_undone_histories.py, and `expired_sequences_of_an_accepted_loss_are_a_lost_gap` in crates/member.

**Cost.** About 8 bytes in such a status.
