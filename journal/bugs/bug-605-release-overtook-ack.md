# Bug 605: `release` overtook an earlier ack with an `id`

**Found by.** A model that tested the node's API.

**How it showed.** The new holder got 100 acknowledged messages and 20 `joined` events again.

**Cause.** A release, a worker's end and a new subscription rewound a group at once, while the ack was still a call in flight.

**Fix.** A group that is rewound behind such a call delivers nothing until the call has ended (`member/src/ack_calls.rs`). Other groups go on.

**Cost.** The group resumes one commit later.

**Test.** `group_moves_after_an_ack_with_an_id` in crates/connection/tests/dispatcher/sharing.rs, and `subscription_starts_after_an_earlier_ack_with_an_id` in acks.rs.
