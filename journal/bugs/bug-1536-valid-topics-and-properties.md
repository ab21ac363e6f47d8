# 1536: Valid topics and properties are refused, and smaller faults

- **Found by** two testers (models), with real nodes.
- **Cause:** A topic that starts with `/` had an empty group name. Correlation Data was stored in hexadecimal. A group without a value looked like one that never had any. An edge took its eviction for a takeover.
- **Fix:** Those topics share the group `/`. Correlation Data above 1,024 bytes is stored as bytes; shorter data keeps its form, so that a retry across the upgrade has the same digest. A group records that it has had a value. An edge that has not polled for the eviction delay closes a lost session as `unavailable`.
- **Test:** tests/mqtt/test_mqtt_topics.py, and `paused_edge_does_not_report_its_eviction_as_a_takeover` in the scripted simulations.
- **Cost:** Long Correlation Data needs protocol version 6. A real takeover during a pause of over 10 s is reported as `unavailable` too.

## An expired value

An expired retained message stayed stored and kept its group, because no shard read its expiry. A group now records the clock at which each such value expires. Its review logs `ExpireValues`, which unpins them, and deletes a group that is then unused.
That appends no removal, which would reach subscribers as an empty message. The reviews for values are at least 1 s apart, because each scans the group's expiries, and one removes at most 4,096.
The test is `test_group_is_deleted_with_its_expired_value`.

It costs each replica a decoding of the headers per retained publication, and about 10 bytes in the group's record per value with an expiry. The values of a compact group, and those from before protocol version 6, stay until they are replaced.
The first test across a restart showed that a new primary waited for its ordinary review, up to a minute. It now schedules the values' review at once: `test_only_expired_values_are_removed_after_a_restart`.
