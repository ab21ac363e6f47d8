# 1733: A library loses a valid ack that has waited with an invalid one

- **Found by** a tester (a model), with real nodes, as the rest of [1707](bug-1707-confirmed-acks-are-lost.md).
- **How it showed:** A client acknowledged an unread message and a sequence beyond the last while its node was down. Neither ack took effect.
- **Cause:** The libraries kept only the highest of a group's unsent acks of unread messages.
- **Fix:** They keep all, and send the highest. After its refusal, the highest valid one follows. The first fix tried each in turn, which caused [1736](bug-1736-retried-acks-pass-later-messages.md). One request per ack was rejected: a program that acknowledges each message of a page would overload its node.
- **Test:** `test_valid_ack_is_saved_although_invalid_ones_have_waited_with_it` in tests/exactly_once/test_timed_out_acks.py, in all three languages.
- **Cost:** One number per waiting ack instead of per group, and a further round trip after a refusal.
