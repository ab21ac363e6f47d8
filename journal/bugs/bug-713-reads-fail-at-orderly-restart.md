# Bug 713: Reads failed at an orderly restart of the node

**Found by.** A model that tested the clients, commands and examples.

**How it showed.** `describe_group` was refused, and `group receipts --wait` exited with 4, although both survive SIGKILL.

**Cause.** A node that stopped left only the requests with a session tag to the client's retry, and reads have none.

**Fix.** On a connection that has asked for a session, the node leaves reads unanswered too, so the library repeats them after its reconnect. An `ack_durably` does get `unavailable`. The libraries keep it for the next connection, since acks need no order.

**Rejected.** Repeating `unavailable` answers in each library, which would reorder a read behind later writes.

**Cost.** None.

**Test.** `test_read_continues_through_an_orderly_restart` and `test_ack_durably_continues_through_an_orderly_restart` in sdk/conformance.
