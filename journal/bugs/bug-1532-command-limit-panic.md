# 1532: A client's packets panic its connection's task

- **Found by** a tester (a model), with real nodes. 511 filters and two saves exceeded the device's limit of commands.
- **Cause:** The limit of requests left room for only one save.
- **Fix:** The connection counts its unanswered commands, and issues none beyond the limit. See [the rework](../mqtt-connection-rework.md).
- **Test:** `closing_connection_stays_within_the_command_limit` in crates/mqtt.
- **Cost:** None.
