# Bug 146: A forced recovery prefers an early image to intact replicas

**Found by.** A model that reviewed the fix of [bug 133](bug-133-fork-outranks-committed-log.md).

**How it shows.** Of five nodes, two are absent, two are intact, and the first starts without a network from an image of during the second's admission.
After `cluster recover --accept-data-loss`, 12 of 96 saved messages are gone, although two running nodes had them.

**Cause.** Between an accepted loss and the shard's next activation, the controllers may lack an activation. The highest last position then wins, which is the image's.

**Fix.** The primary of a shard that has never served starts from an empty log, so the image's fork does not descend from the real start.
For other forks, the answer to a probe has the log's commit index. Where the era decides nothing, a log that has the latest commit known to any of them ranks above one that lacks it. Without a fork, the highest position always has it.

**Rejected.** Comparing the ends in the last known activation's era also after a loss. An uncommitted tail would then beat the entries that a lost activation has committed.

**Failed.** The ranking alone passed on real processes, but lost a group in the simulator. A commit index is stored only with later batches, so no log showed that the last two had committed.

**Cost.** One more integer in that answer. A repeated first appointment of a shard sends empty snapshots.

**Test.** `forced_recovery_prefers_intact_replicas_to_an_image_from_during_the_second_admission` in testing/sim/tests/scripted/histories.rs,
and `later_era_wins_only_after_a_loss_and_with_the_last_known_commit` in crates/replication.

## An image from after an earlier forced recovery

**How it showed.** Predicted by reading, and reproduced in the simulator only. Four of five hosts are lost, and the fifth is recovered and copied while it is the sole voter. The cluster grows again, and the scenario above follows with that image.
A saved message was lost in 3 of 36 variants: its shard had kept the image's primary, and no log had stored a commit beyond the configuration's start.

**Cause.** Such a shard has served, so its log cannot be dropped. The image appended the first entry of an epoch that it could never activate.

**Fix.** If shards need two replicas, a primary extends no existing log while the directory lists one controller. The image's log then stays a prefix of the real one.

**Cost.** After a recovery on one host, the shards start only once the second host is a voter.

**Test.** `forced_recovery_prefers_intact_replicas_to_an_image_from_after_an_earlier_forced_recovery`.
