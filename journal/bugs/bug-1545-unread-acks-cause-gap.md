# 1545: A backlog expires while the device's acks are unread

- **Found by** a tester (a model), with real nodes. A SUBSCRIBE waited for an unavailable shard, 300 publications filled the queue behind it, and a healthy group reported a gap. The fix of 1508 was incomplete.
- **Cause:** Only a save of the state counted as a wait for the cluster.
- **Fix:** So does any subscribe, unsubscribe or round of publications that takes 500 ms. Counting every request would keep the backlog of a device that publishes steadily and acknowledges nothing.
- **Test:** `test_backlog_does_not_expire_while_acks_wait_behind_a_subscribe` in tests/mqtt/test_mqtt_unavailable_shards.py.
- **Cost:** None.
