# Bug 202: A decommission counted an empty disk as a copy

**Found by.** A model that tested the operator's tools.

**How it showed.** Both replicas of a shard crashed, and one returned with an empty disk. The other was decommissioned, and the shard never served again.

**Cause.** `check_other_copies` counted every member that was still in the directory as one that could return with its data.

**Fix.** Only a live process that the configuration names, and that the shard has not reported as lacking its log, counts in place of the peer. A peer that is
down or has restarted may have an empty disk.

**Rejected.** Counting a restarted member unless the shard reports it as missing. The report comes late, and never while all holders are down.

**Cost.** While a shard can neither serve nor recover, none of its holders can be decommissioned. The test that allowed three of five absent holders now allows
none.

**Test.** `member_with_the_only_log_is_not_decommissioned_for_one_with_an_empty_disk` in testing/sim;
`down_holders_are_not_decommissioned_while_their_shard_has_no_live_quorum` in crates/controller.
