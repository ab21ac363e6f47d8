# 1207: One holder with a hung sync stops all sealing and erasure

**Found by.** A tester, which was a model, on real nodes.

**How it showed.** With `fdatasync` blocked on one of six hosts, no segment was sealed or rewritten for 180 s.

**Cause.** A stalled disk failed the waiting and running orders, but not the one that was being committed or linked. The holder kept answering `Pending`, so the draft never ended.

**Fix.** A stall also fails that order, and queues the removal of its copy behind the sync.

**Cost.** None.

**Test.** `hung_sync_fails_its_order_and_leaves_no_copy` in crates/holder/tests/holder/main.rs, and testing/sim/tests/scripted/hung_holders.rs, with a mutant.
