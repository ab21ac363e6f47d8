# 1571: After a reboot, an earlier removal ends a later filter (open)

- **Found by** a tester (a model), with real nodes. After a reboot, it is a regression of the fix of 1561. After a restore it is older.
- **How it showed:** A subscriber of the gap topic was removed from a group while absent, and repeated its filters right after its CONNACK. It got `possibly_restored`, `removed` and a successful SUBACK, and then no message of that group.
- **Cause,** by reading: The first notice pauses the window. `continue_subscribe` then keeps the old filter, which the removal ends before the SUBACK.
- **Not attempted,** for lack of time. The fix of 1561 stays, because that bug lost messages without any notice.
- **Test:** An expected failure in tests/mqtt/test_mqtt_reboots.py.
