# Bug 155: A join that `shard recover` undid gave no `long_absence`

**Found by.** A model that attacked the first fix of bug 148, in the operator's procedures.

**How it showed.** After the forced recovery of one shard, a running member whose join was undone got no event, in three of three runs.

**Cause.** Members checked their joins only after `cluster recover`. The recovery of one shard did not show in the directory.

**Fix.** It adds the change `AcceptShardLoss`, which starts the same check. The finder's script passes.

**Cost.** That of bug 148: one fetch per membership after each such command.

**Test.** Those of bug 148, and `a_forced_recovery_needs_the_blocked_epoch_and_an_intact_log` in crates/controller.
