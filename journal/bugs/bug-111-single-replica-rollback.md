# Bug 111: With `--replicas 1`, a rolled-back disk lost messages silently

**Found by.** A model that tested the known limitations.

**How it showed.** One of three nodes started from an image that lacked three sends. They vanished, their sequences were used again, and the status was healthy.

**Cause.** The controllers knew only where the configuration had started, and the only log reached that far.

**Fix.** The messages cannot be saved: they were on one disk, which no longer has them. But the loss can be reported. A sole replica moves the start of its configuration up to its durable index,
and commits only what the controllers have recorded that way. A log that ends earlier blocks its shard, and a forced recovery gives the members a gap.

**Rejected.** Recording the position every 10 ms, without a wait in the commit. With a kill right after three sends, that noticed the rollback in 3 of 5 runs, and in none after a partition.

**No fix.** A cluster with one storage host. Its only controller is rolled back with the replica, as in [bug 109](bug-109-crashed-peer-accepts-fork.md).

**Cost.** With `--replicas 1` on several hosts, each batch also waits for a commit of the controllers, and no shard serves without their leader. That is inherent:
after the rollback of a write that no second disk knows of, all disks are those of a run without it.

**Test.** `only_replica_refuses_after_a_rollback_within_its_epoch_until_an_operator_accepts_the_loss` and `only_replica_acknowledges_no_send_whose_rollback_would_go_unnoticed` in testing/sim/tests/scripted/histories.rs.
