# Bug 608: An orderly stop closed with 1001 although acks were unread

**Found by.** A model that tested the node's API.

**How it showed.** Up to 27 acks that had reached the socket before the close frame were lost, in 32 of 36 stops.

**Cause.** The code was chosen when the event loop ended, and the frame was written after the stores had closed.

**Fix.** Just before the frame, the node parses the remaining input. An ack in it makes the code 1011.

**Cost.** A client that acknowledges through a stop gets 1011 more often. No code can cover an ack that crosses the close frame.

**Test.** `close_code_at_a_stop_reports_an_unread_ack` in crates/connection/tests/dispatcher/acks.rs.
