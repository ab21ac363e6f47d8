# A node that returned with a delivered backlog erased histories

**Found by** a model that tested the fix of 302, which had caused it. One of three nodes stopped with a large backlog, which was delivered during its absence. After its return, 400 of 1,600 messages were left in the histories, on almost empty disks.

**Cause.** Histories gave way to the used bytes of the fullest needed replica, less the dead bytes of the primary. The returning replica's dead rows thus counted as live.

**Fix.** That of 321: for dropping data, a replica's used bytes count only up to the replicas' median, and an absent replica counts as empty.

**Rejected:** following only the primary's disk. The returning node can become a primary, and a history would fill a smaller needed backup and never give way.

**Cost.** See 321.

**Test.** `only_growth_on_a_scarce_disk_is_droppable` in `crates/replication/src/live_size.rs`, since the live size has replaced the median (`bug-325-small-host-erases-histories.md`).
