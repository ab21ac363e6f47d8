# Bug 637: A flush confirmed an earlier ack that had been refused

**Found by.** A model that tested groups.

**How it showed.** During a partition, an ack with an `id` was refused as `unavailable`. A later `flush_acks` or `shutdown` succeeded, and the ack was not replicated.

**Cause.** Such a refusal failed only the flushes that were already waiting.

**Fix.** Each connection, and the embedded application, remembers it until a later ack covers it or a flush reports it. A close has the code 1011 meanwhile.

**Rejected.** Going on as an ack without an `id`: a refusal promises no effect.

**Test.** `flush_fails_after_a_refused_ack_with_an_id_unless_it_was_repeated` in crates/connection.
