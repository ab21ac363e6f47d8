# Bug 609: `flush_acks` confirmed acks that a readmission had discarded

**Found by.** A model that tested the clients, commands and examples. Another found it on a WebSocket.

**How it showed.** After the peer's restart within its process, a flush succeeded with the cursor 0.

**Cause.** The new peer has no unsaved acks, and only the connections that had given them were told.

**Fix.** The next flush of the embedded application and of each open connection fails as unknown.

**Cost.** None.

**Rejected.** Passing the acks to the new peer. It may have joined another history, in which their sequences are other messages.

**Test.** `each_next_flush_reports_the_acks_that_a_restart_of_the_peer_has_discarded` in crates/connection/tests/dispatcher/acks.rs.
