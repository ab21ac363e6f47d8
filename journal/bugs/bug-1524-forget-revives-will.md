# 1524: `user forget` revives a kicked user's delayed will

- **Found by** a tester (a model), with real nodes. The will was saved when its delay ended.
- **Cause:** The kick was tested only when the will was due.
- **Fix:** The primary drops such a will from the record when its connection is released, and scans the records after each change of the kicks.
- **Test:** `test_will_of_a_kicked_user_stays_cancelled_after_the_kick_is_forgotten` in tests/mqtt/test_mqtt_keys.py.
- **Cost:** One scan of the device records per kick. A kick that is forgotten before the connection has ended, or before that scan, cancels nothing.
