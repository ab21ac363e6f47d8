# 1736: A library's retries of invalid acks acknowledge later messages

- **Found by** a tester (a model), with real nodes. The fix of [1733](bug-1733-invalid-ack-replaces-queued-one.md) caused it, and no release has it.
- **How it showed:** A program acknowledged the sequences 1 to 1,000 of an empty group. Ten messages that were saved 0.3 s later became acknowledged, although nobody had read them.
- **Cause:** After a refusal, the libraries sent the next lower ack, one per round trip. Later sends made the low ones valid meanwhile.
- **Fix:** The refusal of a member's ack with an ID has `last_sequence`, a field that errors already had. The libraries drop all acks of that request above it. So one status decides all of them, as if each had been a request. A refusal without the field, as from a node of 0.5.0, drops them all.
- **Test:** `test_refused_acks_do_not_acknowledge_later_messages` in tests/exactly_once/test_timed_out_acks.py. Without the fix, the cursor is 13 instead of 3 in all three languages.
- **Cost:** None without a refusal.
- **Not changed:** An ack is checked when it reaches the node and the node has a status. One that waits through an outage is valid if its message is saved meanwhile.
- **The embedded library** repeats no refused ack, so it does not have this bug. It has 1733 with two invalid acks, because its queue keeps a group's two highest. The next flush then fails.
