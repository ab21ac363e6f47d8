# Bug 247: With 256 live peers, a forced recovery never recovered a shard

**Found by.** A model that tested the fix of bug 246.

**How it showed.** Every `cluster recover --accept-data-loss` exited with 4 after 20 s.

**Cause.** A regression of [246's fix](bug-246-recovery-gives-up-running-nodes.md). The restore and the recovery of the shards each wait 15 s, and the status need not improve between them.

**Fix.** The timeout grows by what those two waits have grown.

**Cost.** A recovery that cannot succeed fails after 28 or 46 s instead of 20.

**Test.** `recovery_that_gives_up_a_peer_has_time_for_both_of_its_waits` in crates/node checks only the durations. The case with 256 processes is not in the suite.
