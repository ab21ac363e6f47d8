# Bug 439: A group retained messages that every recipient had acknowledged

**Found by.** The simulator, with seed 40013203 on 7abaeb28. It was not shown on real processes.

**How it showed.** A member was dormant, and the group's retention period grew. The member returned and acknowledged everything. If former members had been archived meanwhile, which takes 256 of them outside the simulator,
the messages since the change stayed for the whole period, and counted toward `max_bytes`.

**Cause.** The longer period added the dormant members to the group's hold, with a count and an open range. Their rows do not name that hold, so their return removed neither.

**Fix.** That range is now a field of its own. It ends when no archived member is left, or when all are dormant again.

**Cost.** One byte in the record of a group that has settings or former members, in storage format 3.

**Test.** `message_that_a_longer_period_retained_for_a_dormant_member_is_freed_with_its_last_recipient` in crates/shard/tests/host/absences.rs.
