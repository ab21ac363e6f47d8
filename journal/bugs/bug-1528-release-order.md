# 1528: PUBRELs are out of order after identifiers wrap, and a repetition with a lower expiry is refused

- **Found by** a tester (a model), with real nodes. A resumed client delivered messages out of order. A bridge got 0x83 for a saved message.
- **Cause:** PUBRELs were sorted by identifier. The Message Expiry Interval is part of what an idempotency key compares.
- **Fix:** PUBRELs are sorted by sequence. A conflict counts as success if the packet has DUP, an open identifier and an expiry. See [the rework](../mqtt-connection-rework.md).
- **Test:** `releases_follow_the_sequences` and `repeated_publication_of_an_earlier_connection_is_sent_with_its_key` in crates/mqtt.
- **Cost:** None.
