# Bug 434: A group expired while it waited for a busy shared worker

**Found by.** A model that attacked the fixes of groups and expiry.

**How it showed.** A shared worker acknowledged a long backlog without a pause. If a second worker was idle, the first one's other groups got `expired` gaps for messages that nobody had been given.

**Cause.** A group is paused if only its own holder has no room. The fix of bug 417 gave a paused group only its own progress, and the next credit took longer than its retention period.

**Fix.** A paused group remembers its holder, and makes progress whenever an ack advances in any group of that holder. The acks of other workers still do not count.

**Cost.** Once a group has been paused, one lookup of the holder per acknowledged group and flush, until the last worker leaves.

**Test.** `paused_group_makes_progress_with_the_acks_of_its_own_holder_only` in crates/member. The finder's script was run on real processes before and after.
