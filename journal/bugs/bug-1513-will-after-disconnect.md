# 1513: A will follows a clean DISCONNECT if the client reconnects at once

- **Found by** a tester (a model), with real nodes. 86 of 90 clean reconnects to another node sent the will. A takeover on one node dropped unread publications.
- **Cause:** The new claim overtook the earlier connection's last commits, and a takeover did not wait for a full queue of requests.
- **Fix:** A claim asks the owner to release the session, and the owner first reads all that has arrived. See [the rework](../mqtt-connection-rework.md).
- **Test:** tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** Protocol version 6. A takeover needs about two more commits, and up to 3 s if the earlier edge is silent but not marked down.
