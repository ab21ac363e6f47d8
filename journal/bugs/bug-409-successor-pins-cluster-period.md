# Bug 409: Recreating a name exempted its old messages from a raised cluster period

**Found by.** Models that tested the features of groups and checked recorded histories.

**How it showed.** A group with the cluster's period was deleted, and its name created again with a short one. After the cluster's period was raised to an hour,
the old messages still expired after 8 s.

**Cause.** `record_predecessor` stored the cluster's period as a number.

**Fix.** A predecessor stores only periods of its own, and whether one of its groups had the cluster's. One from format version 2 counts as having had it.

**Cost.** A new last field of `Extras`.

**Test.** `predecessor_keeps_the_period_of_the_cluster_and_not_its_value` in crates/shard/tests/host/absences.rs.
