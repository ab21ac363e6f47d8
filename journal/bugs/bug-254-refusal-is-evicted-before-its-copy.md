# Bug 254: A refused command took effect if its copy waited behind 4,096 other refusals

**Found by.** A model that followed a lead about the fix of [bug 245](bug-245-refused-removal-takes-effect.md). It was shown in a controller test, not with real processes: a node has at most 256 commands pending, so it takes many nodes.

**How it showed.** A change of the retention was refused. Its copy, 20,000 commands later in the leader's queue, was applied.

**Cause.** The queue holds 65,536 commands, and the record of refusals 4,096.

**Fix.** At first, the copies of refused commands went to the front of a long queue, which left a copy that the network delayed. The floors of [bug 1810](bug-1810-accepted-command-runs-again.md) have replaced that.

**Test.** `retransmission_that_waits_behind_more_refusals_than_are_recorded_has_no_effect` in crates/controller.
