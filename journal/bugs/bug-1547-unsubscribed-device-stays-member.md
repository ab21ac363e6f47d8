# 1547: An unsubscribed device is owed every later message

- **Found by** a tester (a model), with real nodes. One unacknowledged delivery kept an absent device a member, and its group filled its `max_bytes`. In a compact group, a later value replaced the owed one. The fix of 1502 had caused it.
- **Cause:** Only the session's record had the end of the filter.
- **Fix:** Before the last filter's UNSUBACK, the edge ends the membership as a peer's leave does, which keeps what it is owed. A subscribe starts another one, and a stream skips the sequences between them. Each filter belongs to the membership in which it starts, so a forced removal still shows as a membership that ends before its filter.
- **Test:** `unsubscribed_device_is_owed_no_later_message_and_can_subscribe_again` and `backlog_of_an_ended_filter_outlives_its_automatic_group` in the scripted simulations. The checker missed it, because it does not compare what a group retains with the filters.
- **Cost:** Protocol version 6. One more commit for such an unsubscribe, and for each later connection until the backlog is acknowledged. A device with the most unacknowledged memberships that a peer may have stays a member. So does one with another filter in the group.
