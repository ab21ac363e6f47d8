# 1452: A recovery of old disks exited with 0, and announced no loss

**Found by** a tester, a model, on real nodes. The fix of [1815](bug-1815-successful-recovery-is-refused.md) had caused it.

**How it showed.** Two of three nodes started from old images without a successor secret. `cluster recover --accept-data-loss` succeeded, and a member whose join was undone got no event.

**Cause.** The command only had to trust the disks, which counts as no loss. Before 1815, it then exited with 3 and named the steps of a successor.

**Fix.** An operator who accepts a loss does not vouch for the disks. If the command has trusted any and has accepted no other loss, it ends by announcing one, so every peer gets `long_absence`. A refusal was rejected, because the command has changed the cluster by then.

**Test.** `test_accepted_loss_is_announced_if_old_disks_need_only_trust` in tests/durability/test_early_recovery.py.

**Cost.** A needless `--accept-data-loss` can now cause `long_absence`. The command is new in protocol version 6. Before its activation, such a recovery exits with 4 and names the steps of a successor.
