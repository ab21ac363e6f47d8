# Bug 422: One lost report left a member pending, and its group full

**Found by.** A model that tested the core under packet loss.

**How it showed.** The report of an ack without an `id` was lost, and no message followed. For an old message the member stayed pending for minutes, and for a
gap for ever.

**Cause.** A report is sent once. The only repair was the primary's poll, whose interval doubles up to a sixteenth of the period, and which omits gaps.

**Fix.** An ack is late if its message or gap came with a status or a fetch, or if the primary has asked for it. If no further report follows within 2 s, the
member confirms a late ack with a fetch, which it repeats until the ack is saved. The primary's first polls cover a prompt ack as before.

**Rejected.** Confirming during a catch-up too: a fetch that needs a commit shares no answer, and members behind a full uplink no longer caught up.
A short bound on the interval of the polls. Every group of every peer without a subscriber would be polled for a whole period.

**Cost.** One more fetch and commit per group at the end of a catch-up.

**Test.** `late_ack_is_confirmed_if_no_report_follows_and_a_prompt_one_is_not` in crates/member.
