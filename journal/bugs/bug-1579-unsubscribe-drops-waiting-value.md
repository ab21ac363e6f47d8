# 1579: An unsubscribed filter gets its last messages without its retained value

- **Found by** a tester, which is a model, in the last check. **Open.**
- **How it showed:** A filter's retained value waited behind the backlog of its group, and the client unsubscribed. It then got the messages from after its SUBACK, but not the value. A record had 4 such filters among 123.
- **Cause,** by reading: `continue_unsubscribe` in crates/edge/src/stream/requests.rs drops the reads of values, while the ended filter keeps its messages.
- **Fix:** None was tried, because no time was left to test one. The ended filter would have to keep its reads until its boundary is acknowledged.
- **Test:** tests/mqtt/test_unsubscribed_values.py, as an expected failure.
