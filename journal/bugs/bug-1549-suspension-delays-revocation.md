# 1549: A CONNECT waits for the shard of an ended filter

- **Found by** a tester (a model), with real nodes. The new token did not cover an ended filter, whose group's shard was down. The CONNECT timed out after 15 s, and cancelled a delayed will. The fix of 1547 had caused it.
- **Cause:** Each connection repeated `Suspend` at once, and the revocation, which precedes the CONNACK, waited behind that call.
- **Fix:** A stream suspends only before an UNSUBACK, or once deliveries have started and no change is pending.
- **Test:** `test_revocation_of_an_ended_filter_ignores_the_shard_of_its_group` in tests/mqtt/test_mqtt_unavailable_shards.py. The simulator sends no revocations.
- **Cost:** None.
