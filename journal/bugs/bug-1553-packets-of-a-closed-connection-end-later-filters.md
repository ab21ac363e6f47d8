# 1553: The packets of a closed connection end a later one's filters

- **Found by** a tester (a model), with real nodes. An edge paused for 0.1 s with CONNECT, UNSUBSCRIBE and DISCONNECT of a client that had closed. The UNSUBSCRIBE then ended the filter of the client's next connection. A DISCONNECT with a Session Expiry Interval of 0 erased that session. 0.5.0 has it too.
- **Cause:** The fix of 1540 judged a yielding claim only by the terms of its CONNECT.
- **Fix:** The connection searches its input for an UNSUBSCRIBE, or a DISCONNECT with a Session Expiry Interval. With one of them, its claim waits like one with Clean Start. So does a claim whose input has not been read to its end. Treating every yielding claim so would drop the packets of each subscribed sensor that connects more than once a second.
- **Test:** `test_packets_of_a_closed_connection_end_no_later_subscription` in tests/mqtt/test_mqtt_connection_ends.py, and `yielding_claim_waits_only_if_its_requests_may_end_recent_filters` in the scripted simulations.
- **Cost:** Protocol version 6. A client with filters that writes over 64 KiB before its CONNACK must reconnect if its previous connection started under about 0.6 s earlier.
- **Not covered:** A SUBSCRIBE of such a connection can replace the options of the later connection's filter.
