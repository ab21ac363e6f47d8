# 1538: A retained value precedes the older messages of an ended filter

- **Found by** a tester (a model), with real nodes. After UNSUBSCRIBE and SUBSCRIBE, a device got the value 2001 and then 1,743 older ones. The fix of 1502 had caused it.
- **Cause:** A stream delivered a new filter's values at once, although it still owed messages from before the subscribe.
- **Fix:** The values have a position in the group's order: after the messages below the subscribe's boundary, and before the others.
- **Test:** `test_retained_value_follows_the_backlog_of_an_ended_filter` in tests/mqtt/test_mqtt_topics.py. The simulator missed it, because it checks a value only against the log.
- **Cost:** A new filter's values wait for the session's backlog in that group.
