# 1546: A will follows a DISCONNECT behind a waiting request

- **Found by** a tester (a model), with real nodes. The client reconnected while its last publication waited for an unavailable shard. The fix of 1513 was incomplete.
- **Cause:** Only the release dropped the will, and it follows the publications.
- **Fix:** A DISCONNECT behind unanswered requests drops the will at once, by a call of its own. An early release needs no new call, but would let the next connection supersede those publications.
- **Test:** `test_disconnect_behind_a_waiting_request_discards_the_will` in tests/mqtt/test_mqtt_unavailable_shards.py.
- **Cost:** Protocol version 6, and one commit beside those requests.

## Behind a full queue

With 256 unanswered requests, the connection stopped reading, and never saw the DISCONNECT.

- **Fix:** A connection with a will reads on without handling the packets. It searches them for a DISCONNECT at the end of its input, and once at a takeover. A search after each read would take quadratic time. [1555](bug-1555-disconnect-in-transit.md) has made the search incremental.
- **Test:** `test_disconnect_behind_a_full_request_queue_discards_the_will`.
- **Cost:** Up to 64 KiB more input for such a connection, and up to 8 MiB for the 3 s of a takeover.
- **Not covered:** Without a reconnect, the will follows if the publications time out while the client keeps its socket open, or has over 64 KiB waiting. The node has then ended the connection before it could handle the DISCONNECT.
