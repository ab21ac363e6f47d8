# 1551: A retained value repeats at every reconnect

- **Found by** a tester (a model), with real nodes, as a regression of the fix of 1550.
- **Cause:** The values counted as delivered once the saved cursor reached their boundary. That can lie between two memberships, which no cursor reaches.
- **Fix:** They count as delivered once nothing before the boundary is owed.
- **Test:** tests/mqtt/test_mqtt_repeated_values.py.
