# One failed sync erased the histories of a primary's shards

**Found by** a model that tested the operator's procedures. After one `EIO` from `fdatasync` on a nearly empty disk, the groups of that primary had lost their whole history, on every replica.

**Cause.** While a write is retried, a storage reports that its capacity is what it uses. The shard took that for a full disk, and shrank its histories to the free space, which was 0.

**Fix.** A storage also reports how much of its capacity is only *unavailable*: because writes fail, or because another program has taken it in the last one to two minutes. Refusals follow the present space.
Whatever drops data (shrinking histories, a group's share, folding deleted names) follows the lasting space, and that of the emptiest write quorum, so one full disk of five drops nothing even if it is the primary's.

**Cost.** After another program has filled the disks for good, sends are refused for up to two minutes before the histories give way (see bug 324). One small disk of five is paused rather than limiting the histories. An ack has one more number.

**Tests.** `history_survives_failing_writes_on_every_replica_and_one_disk_that_stays_full` in `testing/sim/tests/scripted/disks.rs`, and
`failed_sync_is_a_passing_shortage` in `crates/storage/src/file/tests/faults.rs`.
