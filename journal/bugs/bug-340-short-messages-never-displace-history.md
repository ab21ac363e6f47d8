# Bug 340: Histories of short messages in many groups never gave way

**Found by.** A model that tested the fix of [bug 325](bug-325-small-host-erases-histories.md), which caused it.

**How it showed.** 4,000 groups with names of 64 characters received messages of 20 bytes. The quota filled, no history shrank, and every send was refused for good.

**Cause.** History gives way to the live size, which counted a group's name once. Each segment stores it again, so in small groups it is stored once per message.

**Fix** (`crates/storage/src/key_overhead.rs`). The live size includes the keys, in the proportion that the segments' filters and samples show, and at most one per message.
That proportion counts dead and live rows alike, so a drop or a late compaction does not raise it.

**Rejected, by reasoning.** Counting the name per message drops up to six times too much of a large group, whose rows share their keys. Scaling by the compaction's live bytes lags behind a purge, and would then erase histories.

**Cost.** One pass over the segments' samples per change of the manifest. No format changes. The size is still an estimate: idempotency keys make it a little too high.

**Test.** `short_messages_in_many_groups_displace_their_history` in crates/shard/tests/host/quotas.rs.
