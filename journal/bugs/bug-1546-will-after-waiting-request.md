# 1546: A will follows a DISCONNECT behind a waiting request

- **Found by** a tester (a model), with real nodes. The client reconnected while its last publication waited for an unavailable shard. The fix of 1513 was incomplete.
- **Cause:** Only the release dropped the will, and it follows the publications.
- **Fix:** A DISCONNECT behind unanswered requests drops the will at once, by a call of its own. An early release needs no new call, but would let the next connection supersede those publications.
- **Test:** `test_disconnect_behind_a_waiting_request_discards_the_will` in tests/mqtt/test_mqtt_unavailable_shards.py.
- **Cost:** Protocol version 6, and one commit beside those requests. A DISCONNECT behind 256 unanswered requests is not read, so its will is still sent.
