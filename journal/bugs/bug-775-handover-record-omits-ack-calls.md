# Bug 775: The handover record omitted unanswered acks with an `id`

**Found by.** A model that tested the client libraries, as a lead. A test confirmed it.

**How it showed.** A shared worker acknowledged with an `id` while its shard was silent, and unsubscribed. After an orderly restart, the messages repeated.

**Cause.** Such an ack reaches the inbox only with its result, and the record listed the inbox's acks.

**Fix.** It also lists the unanswered calls, except those beyond the last known message.

**Test.** `unanswered_acks_with_an_id_outlast_a_restart` in crates/connection.
