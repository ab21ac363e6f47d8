# 1557: A small Maximum Packet Size made an MQTT connection panic

- **Found by** a tester (a model), in the first build with [overflow checks](../overflow-checks.md). No release has it.
- **How it showed:** A limit of under 12 bytes with a publication at QoS 1, or a SUBACK above the limit, ended that connection with a panic. The node went on.
- **Cause:** rmqtt-codec subtracts a packet's fixed size from the limit, and the difference wraps in a release build.
- **Fix:** The checks apply only to the project's own crates. Any dependency can rely on such wrapping for bytes from the network. Builds with the `dev` profile still have this panic.
- **Test:** tests/mqtt/test_mqtt_small_packet_sizes.py.
