# 1552: A yielding claim follows a later connection

- **Found by** a tester (a model), with real nodes and no fault. A client closed right behind its packets, within a second of a connection that had subscribed. Its next connection got a PUBACK for "new", and then "old" was saved. The fix of 1540 caused it.
- **Cause:** A claim that was held back read the epoch again before each attempt, so the epoch no longer kept it from following a later claim.
- **Fix:** A yielding claim carries the epoch from before its first attempt. The session stores the epoch of its last connection, and the primary refuses the claim if that is higher. An expired session's record stays for a second after its claim, because it has that epoch.
- **Test:** `waiting_yielding_claim_does_not_follow_a_later_connection` and `yielding_claim_follows_the_expiry_of_an_earlier_connection` in the scripted simulations. With real nodes, a stalled edge would make the test intermittent.
- **Cost:** One more number in each session's record, in format version 6. If two such connections claim at the same time on two edges, the second claim's packets are dropped, where they were saved in either order. Neither has had a CONNACK. Measured once, with 12 such connections 2 ms apart on alternating edges: 12 were saved out of order before, and 8 in order now. At 20 and 100 ms, or on one edge, all 12 are saved in order.
- **Not covered:** An edge that is paused until the later connection has claimed ([1556](bug-1556-publication-at-a-paused-edge-follows-a-later-one.md)).

| Option (compared by reasoning) | Result |
|---|---|
| Refuse a harmful claim at once | Drops a sensor whose previous DISCONNECT is still being saved |
| The edge gives up when the epoch changes | The will or the expiry of an earlier connection changes it too, so a half-open predecessor would cost the sensor its packets |
| **Compare with the epoch of the last connection** | Taken |
