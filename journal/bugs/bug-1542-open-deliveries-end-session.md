# 1542: Two lost connections end a session at QoS 2

- **Found by** a tester (a model), with real nodes. With a Receive Maximum of 1,024, the third connection got 0x98 before it could answer.
- **Cause:** The session ended at 2,048 open deliveries.
- **Fix:** A new delivery waits for a PUBCOMP, and a repetition passes.
- **Test:** `test_open_deliveries_of_two_lost_connections_end_no_session` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** If all 2,048 wait for their repetition behind a new message of another group, no answer can free one, and the session still ends.
