# 1533: A restore ends sessions that subscribed during the backup, or leaves their memberships

- **Found by** a tester (a model), with real nodes. 7 of 24 sessions with `$listcast/gap` were ended, and 8 of 40 groups kept a member without a session.
- **Cause:** A backup copies the session's shard and the group's at different times.
- **Fix:** A connection renews its subscription of the gap topic if that membership is gone. **The membership without a filter stays open:** a group does not store the session's name, so its primary cannot ask the session's shard.
- **Test:** tests/mqtt/test_mqtt_restores.py.
- **Cost:** None.

## The membership without a filter

A join now stores the hash of the session's name with the device's fence, which then lasts as long as the membership. After a restore, a primary asks the session's shard about each membership whose fence is from before it, and its edge leaves the group if the record lacks it. A later join has a higher epoch, so that leave cannot end it. Only a missing session is answered, and the question is repeated at doubling intervals up to that of the scan.

Copying the sessions after the groups would only have moved the race from subscribes to unsubscribes. Asking every shard without the hash costs members times shards. The test is `test_restore_leaves_no_membership_without_a_session`. It costs protocol version 6, one entry per join, and a record of about 100 bytes per membership, which an absent device did not have before. A membership that 0.5.0 has created is not checked.
