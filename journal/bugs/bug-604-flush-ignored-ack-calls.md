# Bug 604: `flush_acks` and close code 1000 confirmed an ack that was not replicated

**Found by.** A model that tested the node's API.

**How it showed.** With an unreachable shard, both succeeded at once behind an ack with an `id`.

**Cause.** Such an ack is a call, and the inbox learned of it only from its reply.

**Fix.** `member/src/ack_calls.rs` tracks those calls. A flush, a close and a drain wait for the earlier ones. One that ends as unknown goes on as an ack without an answer, so later flushes cover it too.

**Cost.** None in formats or protocols.

**Rejected.** Applying the ack to the inbox at its submission. A report could then save it before the sends that precede it, and a refused call would have had an effect.

**Test.** `flush_waits_for_an_earlier_ack_with_an_id`, `flush_covers_an_ack_with_an_id_whose_outcome_was_unknown` and `close_code_reports_an_unsaved_ack_with_an_id` in crates/connection/tests/dispatcher/acks.rs.
