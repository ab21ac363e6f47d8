# 1109: Devices with their own topics in one group saturate their node

- **Found by** a tester (a model), with real nodes. 8,000 devices subscribed to `fleet/ID`. 300 publications a second delayed a client of another group by up to 15 s, and a backlog of ten messages each took over 60 s.
- **Cause:** Each message visited every connection of its group, and each connection walked every cached message.
- **Fix:** A route indexes its connections by the levels of their filters before the first wildcard, and its cache indexes the messages by the prefixes of their subjects. A new message wakes only the connections that it may match. The others skip to their next match in one step, once per 250 ms, before the acks. The alternative of one pass per turn of the event loop needs no index, but would keep a core busy.
- **Test:** `test_message_costs_nothing_for_the_devices_that_it_does_not_match` in tests/mqtt/test_mqtt_load.py, and `skip_stops_before_a_matching_missing_or_lost_message` in crates/edge.
- **Cost:** One index entry per level of a cached subject. A filter that starts with a wildcard after its group still visits every message. A busy group still costs four passes and acks per device and second, and a deletion or a removal still makes all its connections attach again.
