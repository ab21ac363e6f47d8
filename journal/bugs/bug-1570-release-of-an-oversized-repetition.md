# 1570: The PUBREL of an oversized repetition passes earlier ones

- **Found by** [the simulator](../mqtt-simulation.md), in one seed. A real node shows it if the next connection has a smaller Maximum Packet Size.
- **Cause:** The first PUBLISH fitted the Maximum Packet Size with a topic alias. The next connection has no such alias, so it dropped the repetition, and `send_publish` sent the PUBREL at once.
- **Fix:** That delivery is abandoned like those of [1566](bug-1566-release-passes-a-repetition.md), so its PUBREL waits for the earlier PUBRECs.
- **Test:** `test_release_of_an_oversized_repetition_follows_earlier_ones` in tests/mqtt/test_mqtt_resumed_deliveries.py, and the simulator's checker without its exception.
- **Cost:** One round trip in that case.
