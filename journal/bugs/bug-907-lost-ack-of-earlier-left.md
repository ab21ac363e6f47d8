# 907: The lost ack of a `left` was never repeated after a new join

**How it showed.** In a simulated seed, a member of a group without messages got `long_absence` seven periods after a leave that it had acknowledged.

**Cause.** A report is sent once. The primary asks only for the acks of messages, and a member confirmed that of a `left` only if it had not joined again.

**Fix.** Such an ack is [late](bug-422-lost-ack-report.md), so the member confirms it with a fetch unless a further report follows.

**Test.** `ack_of_a_left_before_a_later_membership_is_confirmed` in crates/member.
