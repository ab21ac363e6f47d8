# Bug 146: A forced recovery prefers an early image to intact replicas

**Found by.** A model that reviewed the fix of [bug 133](bug-133-fork-outranks-committed-log.md).

**How it shows.** Of five nodes, two are absent, two are intact, and the first starts without a network from an image of during the second's admission.
After `cluster recover --accept-data-loss`, 12 of 96 saved messages are gone, although two running nodes had them.

**Cause.** Between an accepted loss and the shard's next activation, the controllers may lack an activation. The highest last position then wins, which is the image's.

**Fix.** The answer to a probe has the log's commit index. Where the era decides nothing, a log that has the latest commit known to any of them ranks above one that lacks it. Without a fork, the highest position always has it.

**Rejected.** Comparing the ends in the last known activation's era also after a loss. An uncommitted tail would then beat the entries that a lost activation has committed.

**Limit.** A commit index is stored with the next batch or checkpoint. If the real history has only one batch beyond the image, and all its holders have restarted, no log may show that it committed. Position then decides, as the absent nodes may have activated the other log.

**Cost.** One more integer in that answer.

**Test.** `forced_recovery_prefers_intact_replicas_to_an_image_from_during_the_second_admission` in testing/sim/tests/scripted/histories.rs.
