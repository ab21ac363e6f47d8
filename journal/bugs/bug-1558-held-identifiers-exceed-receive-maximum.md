# 1558: A resumed session at QoS 2 exceeds the Receive Maximum of mqtt.js

- **Found by** a tester (a model), with real nodes and stock clients. The client reconnected 265 times in 90 s, and got no message.
- **Cause:** The client counts the identifiers that it holds from earlier connections. The edge filled the window with the new messages of whichever group attached first.
- **Fix:** The window keeps room for the open deliveries until their groups have passed them. An open delivery whose message is not repeated gets its PUBREL then, and no longer at the next message of its group. This replaces the mechanism of 1542. See [the design](../qos-2-with-stock-clients.md).
- **Test:** `test_held_identifiers_count_toward_the_receive_maximum` and `test_deleted_message_frees_its_identifier_for_other_groups` in tests/mqtt/test_mqtt_resumed_deliveries.py, and the planted bug `IgnoresOpenGroups` of the model.
- **Cost:** If the open deliveries fill the Receive Maximum, or 1,024, other groups wait for their shards.
