# 1815: A recovery that had succeeded was reported as refused

**Found by** a tester, a model, on real nodes.

**How it showed.** `cluster recover --accept-data-loss` recovered a cluster without a loss, and then exited with 3.

**Cause.** The refusal is for an operator who has started restored disks without a successor. It tested for an accepted loss, and not for a change.

**Fix.** The command is refused only if it has sent the controllers nothing.

**Test.** `test_recovery_that_needs_no_loss_succeeds_although_one_is_accepted` in tests/durability/test_early_recovery.py.

**Cost.** None.
