# Bug 776: A close frame moved the groups of a worker that would reconnect

**Found by.** A model that tested the client libraries, as a lead. A test confirmed it.

**How it showed.** After a close frame, such as a proxy sends, another worker at once got the messages of running handlers.

**Cause.** The node took a close frame for an `unsubscribe`.

**Fix.** Every end of a connection reserves its groups. The libraries unsubscribe before they close.

**Cost.** The groups of another client that has a `subscriber_id` and closes without `unsubscribe` move 2 s later.

**Test.** `close_frame_without_an_unsubscribe_keeps_the_groups_for_their_holder` in crates/connection.
