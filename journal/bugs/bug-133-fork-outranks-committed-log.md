# Bug 133: An image from during the second host's admission erased a shard on all replicas

**Found by.** A model that added forks to the shard's model check. The simulator and real processes confirmed the counterexample.

**How it showed.** A snapshot of the running first node was taken after it had logged a shard's first entry, and before it had logged the activation or a second voter: 6 ms with syncs of 1 ms (simulated).
The cluster grew, and saved messages. All nodes stopped, and the first started from the snapshot without a network. Once all were back, the shards that had kept their first epoch were empty, and the status was healthy.
That happened with two, three and five hosts.

**Cause.** The fix of [bug 101](bug-101-founder-image-erases-shard.md) counts a log only if it descends from the start of the active configuration. This one did, because a shard that is idle while it grows keeps its start.
The image had then appended an entry in a higher epoch of its own, and the highest last position won.

**Fix.** Only an activated primary commits, so every committed entry is in the era of the last activation, or before it. A recovery now compares the logs by their ends in that era, and only then by their last positions.

**Rejected.** Discarding the log of a shard that has never served. That covers only the first entry, and not a sole voter's image from after a forced recovery.

**Limit.** Between an accepted loss and the shard's next activation, the controllers may lack an activation, so the era cannot decide. That is [bug 146](bug-146-forced-recovery-prefers-early-image.md).

**Cost.** After a change of the controllers' generation, a replica with only the first entry of a failed appointment may need a snapshot where it won before. No format changes.

**Why no seed found it.** The simulator killed a node to take its image, which gave the real history a new epoch, and the other nodes failed over while the image ran.

**Test.** `image_from_during_the_admission_of_the_second_host_changes_no_shard` in testing/sim/tests/scripted/histories.rs, and the planted bug `rank-by-last-entry` of testing/model.
Without the fix, tests/durability/test_rolled_back_disks.py lost 21 of 96 messages in each of two runs.
