# 1570: The PUBREL of an oversized repetition passes earlier ones (open)

- **Found by** [the simulator](../mqtt-simulation.md), in one seed. A real node shows it if the next connection has a smaller Maximum Packet Size.
- **Cause, by reading:** The first PUBLISH fitted the Maximum Packet Size with a topic alias. The next connection has no such alias, so it drops the repetition, and `send_publish` sends the PUBREL at once.
- **Why it is open:** No fix was built. That PUBREL should wait like those of [1566](bug-1566-release-passes-a-repetition.md).
- **Test:** An expected failure in tests/mqtt/test_mqtt_resumed_deliveries.py. `check_release` in the simulator's checker has an exception for it.
