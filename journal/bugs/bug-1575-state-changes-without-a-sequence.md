# 1575: An expired value leaves a group's state without a sequence

- **Found by** a tester (a model), with real nodes. No release has it.
- **How it showed:** A peer that followed a group's state kept an expired retained value, while a later follower had another state at the same sequence.
- **Cause:** The attempt at [1536](bug-1536-valid-topics-and-properties.md) unpinned expired values, and appended no removal.
- **Fix:** That attempt is reverted, so 1536 is open again.
- **Test:** tests/mqtt/test_mqtt_state_followers.py.
- **Cost:** An expired value stays stored.
