# 1542: Two lost connections end a session at QoS 2

- **Found by** a tester (a model), with real nodes. With a Receive Maximum of 1,024, the third connection got 0x98 before it could answer.
- **Cause:** The session ended at 2,048 open deliveries.
- **Fix:** A new delivery waits for a PUBCOMP, and a repetition passes.
- **Test:** `test_open_deliveries_of_two_lost_connections_end_no_session` in tests/mqtt/test_mqtt_connection_ends.py.

## A new message of another group

If all 2,048 waited for their repetition behind a new message of another group, no answer could free one, and the session still ended.

- **Options, by reasoning:** Repeating first needs an order of the groups in the edge, and one unavailable shard would then block the others. A PUBREL for an unrepeated delivery frees its identifier, but loses the message if the client never got it.
- **Fix:** One new delivery may exceed the limit while no other awaits the client. If that connection is lost too, the delivery is repeated before the later ones of its group. So each group adds at most one, and the stored state has room for the 512 groups of a session.
- **Test:** `test_open_deliveries_of_other_groups_end_no_session`.
- **Cost:** Until the repetitions are through, new deliveries take turns. The session still ends at 2,560, which needs over 500 lost connections that each leave a further retained value or upgraded QoS in front of the repetitions.

The fix of [1558](bug-1558-held-identifiers-exceed-receive-maximum.md) has replaced this mechanism, and the session no longer ends.
