# 1522: A revoked device kept receiving

**Found by** a tester (a model) of teams and operators' commands, on release 0.5.0.

**How it showed.** After `peer revoke` of a device's ID, the member list was empty, and the device got every later message.

**Cause.** The removal of decommissioned peers did not make the group's edges attach again, as a device's leave does.

**Fix.** `remove_peers` raises the status floor of each group that loses a device. A primary refuses a revoked device's claims, creations, joins and sends.

**Test.** `test_removed_device_receives_no_later_message` in tests/mqtt/test_mqtt_keys.py, and `test_revoked_device_can_neither_send_nor_join_nor_connect` in tests/mqtt/test_mqtt_connection_ends.py.
