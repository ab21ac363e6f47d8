# 330: one orderly restart erased the histories

**Found by** a model that tested the operator's procedures, on six hosts at 65% of their quotas.

**Cause.** The substitutes for the absent host's replicas took the other disks above three quarters.

**Fix.** That of `bug-325-small-host-erases-histories.md`: a copy raises the base.

**Cost.** See 325.

**Test.** `copies_that_almost_fill_all_replicas_make_nothing_droppable` in `crates/replication/src/live_size.rs`.
