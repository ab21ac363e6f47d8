# Rebuilding a disk with thousands of shards did not end

**Found by** a model that tested the replicated core. With 8,192 shards and no message, a node with an empty disk had rebuilt at most 78 after 90 s of CPU time.

**Cause.** After each filled hole, the filler subtracted every copy's region from every hole, which is cubic in all.

**Fix.** The holes are assigned to the copies in one ordered pass. With 512 or more holes and replicas, that pass runs at most once per 20 µs for each of them, and a task keeps its own holes up to date in between.
The release of a copy's reserved space no longer scans all reservations.

**Measured** with the finder's script, on a busy machine, once each: the ordered pass alone left 1,788 shards after 90 s of CPU time. With the delay, all were rebuilt in 40 and 49 s, and with the last change in 27 s.
Some work per flush is still linear in the number of shards, so the total is quadratic with a small factor.

**Cost.** With 8,192 shards, a copy counts as complete, or as damaged, up to a third of a second later.

**Test.** `empty_disk_with_a_thousand_shards_is_rebuilt` in `testing/sim/tests/scripted/disks.rs` covers the delayed pass. It measures no CPU time, so it does not fail without the fix. `many_holes_are_assigned_to_the_copies_at_most_once_per_delay` in `crates/replication` fails without the delay.
