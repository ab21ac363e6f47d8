# Bug 785: Blocking handlers delayed acks until a working consumer's messages expired

**Found by.** A model that tested the client libraries.

**How it showed.** Synchronous handlers took 3 s in a group with a retention period of 5 s. The first ack was replicated after 9.7 s, and the consumer got an `expired` gap.
TypeScript did the same. The Rust client on a current-thread runtime also held an ack through the next handler.

**Cause.** Only a timer wrote the ack. It was not due before the next handler, and could not fire during it.

**Fix.** Before a subscription returns an event, the library writes its acks if it has not done so for `ack_delay`. Two writes are then at most one handler
and `ack_delay` apart, which the fix of bug 730 allows for.

**Cost.** At most one more write per `ack_delay`. An ack that closely follows a write still waits for one blocking handler; avoiding that takes a write per ack.

**Test.** `ack_after_a_long_handler_is_written_before_the_next_event_is_returned` in each library.
