# Read errors made replicas delete intact segments

**Found by** a model that tested the storage, with `EIO` for 5 s on every host. At most 1,405 of 8,000 saved messages arrived, and thousands were on no disk.

**Cause.** Three failed reads counted as proof of a loss. That started a compaction, which found every block lost, wrote nothing, and deleted its input once writes succeeded again.

**Fix.** A failed read proves nothing (`crates/storage/src/engine/losses.rs`). A lost block is a hole, and its segment is not rewritten until a checkpoint has the block's rows from another replica,
or has discarded them. Lost blocks are read again every 2 s, and a block that is readable again ends its hole. That also covers a device that returns wrong bytes for a while, and a single replica.

One exception: on a *full* storage, a block whose bytes have been readable but invalid (or absent) for 30 s is given up, and its hole stays. Otherwise a disk that has lost many segments would have no room for their rows.

The same mistake was in the primary: one failed read of uncommitted rows marked its whole copy as damaged. The simulator found that once failing reads were among its faults, as shards with too few intact logs in 4 of 5,000 seeds.
A primary now withholds snapshots while such rows are unreadable, and gives its copy up only if a snapshot has waited for 30 s and no member can receive the entries from the log.

**Rejected:** masking the filled region in the damaged segment. A block's region includes rows of its neighbors, so the mask would hide rows that the fill had skipped as present.

**Cost.** The manifest ends with the list of lost blocks; version 2 has none and is read as it is. The dead rows of a segment with an unrepaired block stay on the disk.

**Tests.** `failed_reads_delete_nothing_and_their_holes_end_with_them` and `full_storage_gives_up_a_block_that_stays_invalid_and_keeps_its_hole` in `crates/storage/tests/segments/damage.rs`.
`reads_that_fail_on_every_replica_lose_nothing` and `failed_reads_of_uncommitted_rows_do_not_cost_the_primary_its_copy` in `testing/sim/tests/scripted/disks.rs`.
