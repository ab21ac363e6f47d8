# A host whose reads or checkpoints stalled kept its primary roles

**Found by** a model that tested the storage, with reads of 30 s on one of five hosts. Keyed sends to its shards timed out, backlogs were not delivered, and nothing was reported.

**Cause.** A primary observed only the syncs of its log.

**Fix.** A storage has stalled if a read takes 5 s, or if it is congested for 5 s without completing a checkpoint (`crates/replication/src/disk_watch.rs`). Its primaries then resign, which marks the host as slow.
Backups report a stall in their acks, and are not chosen as successors, so a stall of all disks moves no role back and forth.

**Cost.** One flag in an ack.

**Test.** `primary_whose_reads_stall_hands_over_its_role` in `testing/sim/tests/scripted/disks.rs`.
