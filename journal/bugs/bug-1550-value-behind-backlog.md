# 1550: A reconnect loses the retained values that wait behind a backlog

- **Found by** a tester (a model), with real nodes. A device subscribed with a backlog of 600, and reconnected after 200 of them. It never got the retained value. The fix of 1538 had caused it.
- **Cause:** The values had a position in the group's order, but only in the connection's memory.
- **Fix:** The filter stores that position if the saved cursor is before it. Each connection whose cursor is still before it reads the values, so a repeated backlog is always followed by them. Clearing the position by a commit was the alternative. Before the values, it would lose them behind an unacknowledged window, and after them it costs a commit.
- **Test:** `test_value_behind_a_backlog_survives_a_reconnect` in tests/mqtt/test_mqtt_topics.py. The simulator missed it, because it demands no value.
- **Cost:** Protocol version 6, so the bug remains until that is active. A repeated subscribe with a backlog takes one more commit. If the last acks of the backlog are lost, the values are repeated with it, at QoS 2 too.

## Later

A commit now clears the position, so the values are also repeated without a backlog. See [retained values](../owed-values.md). Version 5 has no field for that position, and a node must be able to go back to 0.5.0, so the bug remains until the activation.
tests/upgrades/test_retained_values.py shows that, as an expected failure.
