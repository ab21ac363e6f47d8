# Bug 353: One host's intermittent write errors blocked the drain of another

**Found by.** A model that tested the fixes for disks.

**How it showed.** While a quarter of the writes of one of five hosts failed, `peer drain` of a healthy host waited for a fourth complete copy for over 120 s.

**Cause.** A storage reports no free space while it repeats a write. Since bug 337 no quorum needs such a follower, so the primary paused it like a full one, and it never stayed a complete member.

**Fix.** A follower whose writes fail is paused only if it exceeds its lasting capacity. It is still suspended, so no commit waits for it outside a drain.

**Cost.** The failing host keeps receiving the log. Congestion limits what it holds in memory.

**Test.** `write_errors_of_a_backup_block_no_drain` in testing/sim/tests/scripted/drains.rs.
