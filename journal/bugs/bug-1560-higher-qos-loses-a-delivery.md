# 1560: Raising a filter to QoS 2 loses an unacknowledged delivery

- **Found by** a tester (a model), with real nodes and stock clients. The message was never repeated, and there was no notice.
- **Cause:** The repetition had the new QoS, and every sequence below the last PUBREC counts as received. A lower QoS likewise repeated a message that was received at QoS 2.
- **Fix:** A subscribe with other options ends the filter at its boundary and starts another, so a repetition equals the first delivery. See [the design](../qos-2-with-stock-clients.md).
- **Test:** `test_message_keeps_its_qos_when_that_of_its_filter_changes` in tests/mqtt/test_mqtt_resumed_deliveries.py.
- **Cost:** It needs protocol version 6. The old filter counts among the 256 ended ones until its backlog is acknowledged, which takes one more commit.
