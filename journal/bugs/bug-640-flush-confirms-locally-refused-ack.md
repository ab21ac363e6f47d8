# Bug 640: A flush confirmed an ack that was refused before it reached the peer

**Found by.** A model that reviewed the fix of [bug 637](bug-637-flush-confirms-refused-ack.md). It was confirmed with the tests below, not on separate processes.

**How it showed.** An ack with an `id` was refused for its `deadline_us` or a full window, and a later `flush_acks` succeeded. So did an embedded `shutdown` after the command queue had refused `ack_durably`.

**Cause.** Only the peer's refusals were recorded.

**Fix.** The dispatcher records its own, and the command queue counts a refused `ack_durably` as a dropped ack.

**Cost.** The command queue keeps a flag and no position, so after its refusal one flush fails even if the ack was repeated.

**Test.** `flush_fails_after_an_ack_whose_deadline_had_passed_unless_it_was_repeated` and `flush_fails_after_an_ack_that_a_full_window_has_refused` in crates/connection,
and `shutdown_reports_a_durable_ack_that_the_command_queue_has_refused` in crates/node.
