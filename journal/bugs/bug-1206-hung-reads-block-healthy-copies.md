# 1206: One holder with hung reads makes sealed messages unreadable

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** Page reads took 1, 2, 4 and 8 s, and then failed, beside two healthy holders. `status` counted the hung copy.

**Cause.** The holder answered queries from memory, and had no deadline for its reads. Each read asked the nearest confirmed holder first, and each timeout doubled the next.

**Fix.** A reader asks a source last for 10 s after its timeout. A holder that completes no read for 5 s reports all copies as damaged and refuses orders, until a read completes.
It answers a query only after an uncached read of one block, so an idle disk that hangs confirms nothing.

**Rejected.** Declining the reads of a stalled disk, because a slow disk with the only copy must still serve it. A deadline of 3 s failed the orders of two simulated tests whose disks take 4 s per operation, and which had succeeded before.

**Cost.** One read of 16 KiB per query, which a primary sends at its start and then hourly. A stall of over 5 s starts repairs, four at a time per shard.

**Test.** `disk_whose_reads_hang_or_fail_confirms_no_copy_and_takes_none` in crates/holder/tests/holder/main.rs, and testing/sim/tests/scripted/hung_holders.rs, with a mutant.
