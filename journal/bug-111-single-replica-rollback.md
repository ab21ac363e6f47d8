# Bug 111: With `--replicas 1`, a rolled-back disk lost messages silently

**Found by.** A model that tested the known limitations.

**How it showed.** One of three nodes started from an image that lacked three sends. They vanished, their sequences were used again, and the status was healthy.

**Cause.** The controllers knew only where the configuration had started, and the only log reached that far.

**Fix.** The messages cannot be saved: they were on one disk, which no longer has them. But the loss can be reported. A sole replica moves the start of its configuration up to its commit index,
at once after an idle time and otherwise every 10 ms, or 1 ms per shard. A log that ends earlier blocks its shard, and a forced recovery gives the members a gap.

**Not fixed.** An image that lacks only the writes since the last such record, and a cluster whose only controller is on the same disk. Waiting for the controllers in each commit would close the first,
but would put them on the path of every send. With a kill within milliseconds of the three sends, the rollback was noticed in 3 of 5 runs.

**Cost.** With `--replicas 1`, up to 100 changes of each busy shard's record per second, and 1,000 in the cluster.

**Test.** `only_replica_refuses_after_a_rollback_within_its_epoch_until_an_operator_accepts_the_loss` in testing/sim/tests/scripted/histories.rs.
