# 1533: A restore ends sessions that subscribed during the backup, or leaves their memberships

- **Found by** a tester (a model), with real nodes. 7 of 24 sessions with `$listcast/gap` were ended, and 8 of 40 groups kept a member without a session.
- **Cause:** A backup copies the session's shard and the group's at different times.
- **Fix:** A connection renews its subscription of the gap topic if that membership is gone. **The membership without a filter stays open:** a group does not store the session's name, so its primary cannot ask the session's shard.
- **Test:** tests/mqtt/test_mqtt_restores.py.
- **Cost:** None.
