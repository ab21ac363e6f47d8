# 1571: After a reboot, an earlier removal ends a later filter

- **Found by** a tester (a model), with real nodes. After a reboot, it is a regression of the fix of 1561. After a restore it is older.
- **How it showed:** A subscriber of the gap topic was removed from a group while absent, and repeated its filters right after its CONNACK. It got `possibly_restored`, `removed` and a successful SUBACK, and then no message of that group.
- **Cause:** There were two. The first notice pauses the window, so the notice of the removal could not go first, and the subscribe kept the old filter, which that removal then ended. And a notice could pass the SUBACK of a filter that it had ended, while that waited for the packet's other filters. That needs no reboot. The simulator had shown it, and its checker had been taught to accept it.
- **Fix:** A change stores a due notice for which the window has no room, as it already stored a delivered one, and then joins again. A notice of a removal waits for the SUBACKs of the filters that its group has saved. So a subscribe behind unacknowledged messages from before the removal still ends, but its client reads `removed` after the SUBACK.
- **Test:** `test_subscribe_after_a_reboot_outlasts_an_earlier_removal` in tests/mqtt/test_mqtt_reboots.py, and `notice_of_a_removal_follows_the_suback_of_a_filter_that_it_ends` in the scripted simulations. The checker now demands the messages of a filter whose SUBACK follows the notice.
- **Cost:** Protocol version 6. Before it, a subscribe may wait for the notice's ack, so the notice cannot wait. While a notice waits for another group's shard, so do the deliveries behind it.
