# 1536: Valid topics and properties are refused, and smaller faults (one part is open)

- **Found by** two testers (models), with real nodes.
- **Cause:** A topic that starts with `/` had an empty group name. Correlation Data was stored in hexadecimal. A group without a value looked like one that never had any. An edge took its eviction for a takeover.
- **Fix:** Those topics share the group `/`. Correlation Data above 1,024 bytes is stored as bytes; shorter data keeps its form, so that a retry across the upgrade has the same digest. A group records that it has had a value. An edge that has not polled for the eviction delay closes a lost session as `unavailable`.
- **Test:** tests/mqtt/test_mqtt_topics.py, and `paused_edge_does_not_report_its_eviction_as_a_takeover` in the scripted simulations.
- **Cost:** Long Correlation Data needs protocol version 6. A real takeover during a pause of over 10 s is reported as `unavailable` too.

## An expired value (open)

An expired retained message stays stored and keeps its group, because no shard reads its expiry. The test is `test_group_is_deleted_with_its_expired_value`.

An attempt recorded the expiry of each value in its group, and a review unpinned the expired ones. It appended no removal, which would reach subscribers as an empty message. That caused [1575](bug-1575-state-changes-without-a-sequence.md), and is reverted. A fix needs a removal with a sequence, which edges skip. A new primary must schedule that review at its activation.
