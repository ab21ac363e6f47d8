# Bug 401: A subscriber that waited for its own fetch got a gap

**Found by.** A model that tested the overlay under overload, and models that tested disk faults and rollbacks.

**How it showed.** A member subscribed and waited, while overload or absent holders kept its fetch unanswered. After one retention period its messages expired.

**Cause.** `Inbox::create_report` reported the wait as idle time of the application, and `confirm_stall` accepted that. A confirmation also stayed valid without
limit, so one from before the subscription could expire later messages.

**Fix.** A report says for how long a subscriber with room has waited for its next message (`inbox/idleness.rs`). Such a report never confirms a stall. The
primary logs a wait of a sixteenth of a period as progress, unasked, so it still counts if the node is down when the messages are due. The wait is also taken
out of the idle time. A confirmation is valid for three review intervals.

**Rejected.** Reporting every wait as progress. Each subscription starts with a short wait, so the backlog of a consumer in a crash loop would never expire.

**Cost.** One more byte in each report. A waiting member causes up to 16 log entries per period and group.

**Test.** `wait_for_an_unanswered_fetch_is_no_stall` in crates/member; `reported_wait_counts_as_progress_after_the_node_has_gone_down` and
`old_confirmation_of_a_stall_expires_no_later_message` in crates/shard.
