# Bug 209: The upgrade made a briefly absent member dormant

**Found by.** Two models, which tested the copies and the public documents.

**How it showed.** A group was quiet for seven periods under 0.1.0. Its member went offline, one message expired, and after the upgrade its new messages were
dropped at once.

**Cause.** Dormancy counted from the progress clock, which 0.1.0 did not advance at a first gap.

**Fix.** That of bug 403: dormancy counts from when the shard first archives a member whose node is down, so the converted clock no longer matters.

**Cost.** None of its own.

**Test.** `dormancy_counts_from_when_the_node_went_down` in crates/shard. No test in the project converts such a member.
