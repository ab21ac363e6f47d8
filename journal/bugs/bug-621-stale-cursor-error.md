# Bug 621: A failed cursor check ended the next subscription

**Found by.** A model that tested the node's API.

**How it showed.** The valid subscription got the old error, and the member kept a subscriber that no connection had.

**Cause.** The notice names only the connection, and was handled after its next `subscribe`.

**Fix.** `subscribe` handles the pending notices first.

**Cost.** None.

**Test.** `invalid_cursor_does_not_end_the_next_subscription` in crates/connection/tests/dispatcher/acks.rs.
