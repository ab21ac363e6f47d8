# Bug 129: A shared worker dropped the sends of a group that was created again after a restore

**Found by.** A model that tested the fix of bug 126.

**How it showed.** A restore undid a group's creation. The group was created again before `cluster recover`, and a running worker dropped its first sends as repeats, without a gap.

**Cause.** The member removed the undone membership together with its reused range, while the library kept its position.

**Fix.** A membership with a reused range stays in memory without an interval, until a recovery has moved the name's sequences past that range. A later membership gets its gap.

**Cost.** Without `cluster recover`, such a membership stays for the life of the process, and `delivery.position` keeps naming the lost history.

**Test.** `undone_membership_gives_long_absence_and_keeps_its_reused_range` in crates/member.
