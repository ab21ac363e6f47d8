# 1547: An unsubscribed device is owed every later message

- **Found by** a tester (a model), with real nodes. One unacknowledged delivery kept an absent device a member, and its group filled its `max_bytes`. In a compact group, a later value replaced the owed one. The fix of 1502 had caused it.
- **Cause:** Only the session's record had the end of the filter.
- **Fix:** Before the last filter's UNSUBACK, the edge ends the membership as a peer's leave does, which keeps what it is owed. A subscribe starts another one, and a stream skips the sequences between them. Each filter belongs to the membership in which it starts, so a forced removal still shows as a membership that ends before its filter.
- **Test:** `unsubscribed_device_is_owed_no_later_message_and_can_subscribe_again` and `backlog_of_an_ended_filter_outlives_its_automatic_group` in the scripted simulations. The checker missed it, because it does not compare what a group retains with the filters.
- **Cost:** Protocol version 6. One more commit for such an unsubscribe, and for each later connection until the backlog is acknowledged.

## With another filter in the group

The membership stays open, so a compact group dropped the ended filter's last value when its key was replaced.

- **Options, by reasoning:** Ending the membership and starting another would look like a removal to the other filters. One boundary for the whole group would let any absent member retain a value for each unsubscribe of any device.
- **Fix:** The call that finds the filter's end also records what the device is owed then. That range retains replaced values like an ended membership, until the device's ack.
- **Test:** `test_later_value_replaces_none_that_an_ended_filter_is_owed` in tests/mqtt/test_mqtt_topics.py, and `ended_filter_keeps_its_last_value_until_the_ack` in crates/shard.
- **Cost:** Protocol version 6, one more entry in the same commit, and about 25 bytes per such device in the group's record. The device's other filters also get the replaced values of that range.

## With 1,024 memberships

A device stayed a member if no further interval would fit. One unacknowledged message and 1,024 subscribes and unsubscribes were enough, since empty intervals count.

- **Fix:** The membership always ends. The next subscribe drops an empty or expired interval, and is refused with 0x97 if there is none.
- **Test:** `device_with_the_most_memberships_is_owed_no_later_message` in the scripted simulations.
