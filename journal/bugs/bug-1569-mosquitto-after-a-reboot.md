# 1569: After a reboot, mosquitto_sub repeats a message and lags by one

- **Found by** a tester (a model), with real nodes, as the rest of 1559.
- **How it showed:** After a PUBREC was lost in a reboot, `mosquitto_sub -q 2` printed 1, 1, 2, 3 for the messages 1 to 4.
- **Cause,** by reading: That client keeps a second copy of a repeated PUBLISH, so its identifier must not be used again. After a possible restore, a session also sends a PUBREL for each identifier that it does not know, and moved the start of its identifiers only after that.
- **Fix:** b2b81a2f passes the repeated identifiers in that case too. It was written independently of this find, after a run with power loss.
- **Test:** tests/mqtt/test_mqtt_reboots.py, which fails in 3 of 3 runs without that commit.
