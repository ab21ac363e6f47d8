# Bug 259: A forced recovery ignored the newer replaced replica of a ready node

**Found by.** A model that tested the fix of 256.

**How it showed.** Two replaced replicas were started, and `shard recover` ran 2 s after the second was ready. It continued from the older one, and lost 10 of 20 messages.

**Cause.** A replaced replica becomes known up to 10 s after its node is ready, and the command took the best known log at once.

**Fix.** Neither `shard recover` nor `cluster recover` forces a shard in its first 12 s. The wait is a timer: if a node's inquiries are lost, its copy is still ignored.

**Cost.** A forced recovery of a shard takes at least 12 s.

**Test.** `shard_is_forced_in_the_epoch_that_follows_the_second_inquiry_of_a_started_node` in crates/node. No test covers the wait of `cluster recover`.
