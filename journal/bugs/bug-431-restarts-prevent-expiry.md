# Bug 431: Restarts of its node kept a stalled subscriber's messages from expiring

**Found by.** A model that checked recorded histories against the promises.

**How it showed.** A subscriber never acknowledged, and its node restarted more often than once per retention period. Its backlog never expired. Nothing was lost.

**Cause.** `Membership::await_ack` starts the idle time at the first delivery of each process. `classify_report` took the short idle time for a denial of the
stall, which is logged as progress.

**Fix.** A report says whether the application has an unacknowledged message. Such an idle time is no progress, except for the start of the first. The primary logs it, keeps asking, and
the group adds up the times of successive processes until they reach the period. An ack, a reported wait, a turn that the group waits for, and an expiry each start the sum again.

**Other options.**

- Report no idle time before a process's first ack. A group that has waited for its turn could then lose its backlog right after its first delivery.
- Add up all idle times. Without the flag, a report does not tell a redelivery from a group that waits for its turn.
- Keep the sum in the primary's memory. A restart of all nodes, which is the likely cause of regular restarts, would erase it.
- Count from the first delivery, downtime included. A member that returns from a long absence would lose messages while it processes its first ones.

**Cost.** One byte per report. A member that leaves a message unacknowledged for over 0.6 s and over a tick of the shard's clock causes an entry per report, at most one per tick, and takes about 30 bytes of its group's record.
Only reported time counts. The primary asks at least 16 times per period of the cluster, so in a group with a much shorter period such a backlog can stay for two to three periods.

**Test.** `time_without_an_ack_adds_up_across_restarts_unless_the_group_waits_for_its_turn` in crates/shard, and `report_says_whether_the_application_has_an_unacknowledged_message` in crates/member.
