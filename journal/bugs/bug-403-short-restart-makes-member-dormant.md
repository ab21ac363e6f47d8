# Bug 403: A restart of 3 s made a member dormant

**Found by.** A model that tested the features of groups.

**How it showed.** A node was up without a subscriber for seven periods, and restarted. It then got a gap for a message that was 3 s old, at a period of 8 s.

**Cause.** Dormancy counted from the last progress, and not from when the node went down.

**Fix.** `Entry::ArchiveAbsent` gives each member a clock since which its node has been down: that of its first archiving. The page stores it, and the primary
carries it over when a list restores a member whose peer is still absent. Dormancy counts from there.

**Rejected.** Raising `progress_clock` at the archiving. That postpones the expiry after a return, and each list of members would restart the count.

**Cost.** Dormancy starts about 1.3 periods later for a member that went down without a gap. A failover while a listed member is in memory restarts its count.
Pages have a new layout with one more number, and the old one is still read.

**Test.** `dormancy_counts_from_when_the_node_went_down` in crates/shard/tests/host/absences.rs.
