# 1311: An embedded subscription delivers a deleted payload that the program has not received yet

- **Found by** a tester (a model), with an embedded node. `recv` returned the payload 3 s after the deletion's answer.
- **Cause:** Only the member masked deletions, and the subscription has a queue of 1,024 events behind it.
- **Fix:** The member passes each new list of deletions to its sink. If the list is incomplete, the queue drops the group's events from the first doubtful one on, and the member delivers them again.
- **Test:** `subscription_returns_no_payload_that_was_deleted_before_it_was_read` in crates/node, with 2 and with 300 deletions.
- **Cost:** One scan of the queue for each notice. What a connection has encoded, or a client library has read ahead, has left the node, and the manual says so.
