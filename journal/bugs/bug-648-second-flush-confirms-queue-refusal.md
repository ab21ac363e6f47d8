# Bug 648: The second `flush_acks` confirmed an ack that the command queue had refused

**Found by.** A model that tested the embedded API.

**How it showed.** Behind 10,000 pipelined sends, `ack_durably` got `overloaded`. So did the first flush. Its retry and `shutdown` succeeded, and the messages repeated.

**Cause.** The queue recorded the refusal in a flag that one flush clears, and never in `RefusedAcks`.

**Fix.** The queue keeps the refused ack requests, and the event loop passes them to `RefusedAcks` before the next commands.

**Cost.** The queue holds up to 262,145 refused acks. As with other refusals, each flush fails for good once over 262,144 different acks await their repetition.

**Test.** `flushes_fail_until_a_durable_ack_that_the_full_command_queue_has_refused_is_repeated` in crates/node.
