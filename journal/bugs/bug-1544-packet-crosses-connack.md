# 1544: A packet that crosses a lost CONNACK confirms a new session

- **Found by** a tester (a model), with real nodes. The next CONNACK had Session Present = 1, although the subscriptions had expired. The fix of 1505 was incomplete.
- **Cause:** Any packet that arrived after the CONNACK was written counted as proof that it was read.
- **Fix:** It counts only once TCP has acknowledged the CONNACK.
- **Test:** `test_packet_that_crosses_a_lost_connack_confirms_no_session` in tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** Four system calls per connection. A proxy that ends TCP acknowledges for its client, so the bug remains for a CONNACK that is lost behind it. No packet of MQTT proves more.

## Why no fix is possible behind a proxy

Take two clients whose earlier session has expired. Each connects without Clean Start, sends a SUBSCRIBE and a PUBLISH, and loses its connection.

1. The first has read its CONNACK. MQTT-3.2.2-3 requires Session Present = 1 at its next connection, and it is owed the messages of its subscription.
2. The second has sent the same packets without a CONNACK, which section 3.1.4 allows, and the proxy has lost that CONNACK. Only Session Present = 0 tells it of the loss, and that makes the node discard the session.

The node gets the same bytes and the same TCP acks from both, at the same times, so it gives both the same answer. Either answer is wrong for one of them.
Only an answer to a packet of the node proves that the CONNACK was read. A PUBLISH needs a subscription and a message. A PUBREL for an unused identifier would get an answer, but a client may disconnect before it reads that, which leaves the same two cases.
Waiting for such an answer would end the session of every client that subscribes and disconnects before its first message, which is plain use.

A client can close the gap itself, by sending nothing before its CONNACK. Then the second case has no packet, and the session stays unconfirmed.

A second developer (a model) has checked this argument, and found no way around it. The two clients differ only in what the proxy has done with bytes that it has acknowledged. TLS that passes through the proxy does not help either, because the client's records do not depend on the CONNACK's.
