# Bug 419: An acknowledged `long_absence` repeated

**Found by.** Models that tested the API and followed up its leads.

**How it showed.** Five short subscriptions in a row got the notice, although each acknowledged it. It also came again after the acks of later messages in 40
groups.

**Cause.** The ack was forgotten with its subscription, and read only once a second. And only the first 32 later events could confirm the notice, which were all
`joined`.

**Fix.** An ack ends the notice at once, and is sent to the shards that owe it (bug 406). The first later message and membership event of every group can
confirm it.

**Cost.** One table entry per group with a later event, while the notice is due.

**Test.** crates/member/tests/inbox/absence.rs, and `ack_of_any_later_event_confirms_the_notice_and_that_of_an_earlier_one_does_not` in crates/connection. Both
scripts relied on a needless notice. Their replacements in tests/regressions/leads first cause a drop, and fail on 11f5469.
