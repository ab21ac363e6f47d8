# 1555: A will follows a DISCONNECT that is in transit at a takeover

- **Found by** a tester (a model), with real nodes. A client wrote 1.6 MB for an unavailable shard and DISCONNECT, left its socket open, and reconnected. The will was sent, although the node read the DISCONNECT in time. The fix of 1546 was incomplete.
- **Cause:** A takeover searched the waiting packets once, when the socket was first empty. Backpressure had kept the rest at the client.
- **Fix:** The search keeps its decoder, and continues whenever the socket is empty, so it decodes each byte once. A second search at the takeover's deadline would be too late for a successor on another node, whose 3 s start earlier.
- **Test:** `takeover_finds_a_disconnect_that_arrives_after_its_first_search` in crates/mqtt/src/connection/tests.rs.
- **Cost:** The search's buffer, up to 8 MiB, lasts until the end of the connection.
