# 1707: Acks are lost behind two invalid ones, and after a timeout

- **Found by** a tester (a model), with real nodes.
- **Causes:** A group without a status kept only its two highest acks, and so did a node before its admission. The libraries repeated a durable ack after its timeout only if a subscription had delivered its message.
- **Fix:** Each waiting ack has an entry of its own, up to 4,194,304 in a node. A library hands a durable ack with an unknown outcome to its table of acks, which repeats it on each connection, and makes `close` wait for it.
- **Test:** tests/exactly_once/test_refused_acks.py and test_timed_out_acks.py, in all three languages.
- **Cost:** About 50 bytes per waiting ack instead of per group. A durable ack whose client never reached the node now ends as unknown instead of refused.
- **Not changed:** The embedded library's queue still merges a group's acks of about a millisecond into the two highest. Its next flush fails with their refusal, so no lost ack is confirmed.
