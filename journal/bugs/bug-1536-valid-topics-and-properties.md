# 1536: Valid topics and properties are refused, and smaller faults (one part is open)

- **Found by** two testers (models), with real nodes.
- **Cause:** A topic that starts with `/` had an empty group name. Correlation Data was stored in hexadecimal. A group without a value looked like one that never had any. An edge took its eviction for a takeover.
- **Fix:** Those topics share the group `/`. Correlation Data above 1,024 bytes is stored as bytes; shorter data keeps its form, so that a retry across the upgrade has the same digest. A group records that it has had a value. An edge that has not polled for the eviction delay closes a lost session as `unavailable`. **An expired retained message still keeps its group:** its expiry is an MQTT property, which no shard reads. A fix needs an index of expiries in each group, with its timers and entries.
- **Test:** tests/mqtt/test_mqtt_topics.py, and `paused_edge_does_not_report_its_eviction_as_a_takeover` in the scripted simulations.
- **Cost:** Long Correlation Data needs protocol version 6. A real takeover during a pause of over 10 s is reported as `unavailable` too.
