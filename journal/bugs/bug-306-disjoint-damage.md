# One bad sector per replica made intact messages undeliverable

**Found by** a model that tested the storage. It zeroed a sector of one segment's index on each of three hosts, in segments without a common message. Up to 52 messages never arrived, and the advised recovery turned them into gaps.

**Cause.** A lost index made the whole segment one hole: a rectangle of keys and log indexes over several shards, which also covers rows of other segments. The holes of all replicas overlapped, and a holder declined any region in which it had a hole.

**Fix.**

- A lost index is rebuilt from the blocks, each of which ends at the row that its checksum follows (`crates/storage/src/segment/rebuild.rs`). Only the blocks from the first damaged one on are a hole.
- A holder without a complete part of a region sends the rows that it has, marked as incomplete. A read uses them at once. A replica whose hole nobody can fill collects the rows of all holders after a second, and again before it gives the hole up.

**What remains.** If the holes of *all* replicas overlap, none can prove that no row is missing there. Every row that a running holder has is delivered and kept, but `status` reports a missing backlog until an operator accepts the loss.
Exact holes would need an index entry per shard in every segment, which was estimated at 16 times the memory with thousands of shards.

**Cost.** One flag in a request for rows, and one in its response.

**Tests.** `lost_index_is_rebuilt_from_the_blocks` in `crates/storage/src/file/tests/damage.rs`, and `holder_with_a_hole_supplies_the_rows_that_it_has_as_incomplete` in `crates/replication/src/snapshot/tests.rs`.
