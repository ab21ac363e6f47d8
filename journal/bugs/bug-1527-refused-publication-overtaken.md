# 1527: In MQTT 3.1.1, a later publication overtakes a refused one

- **Found by** a tester (a model), with real nodes. A full group refused the second of three messages, and the receiver got 1, 3, 2.
- **Cause:** The primary took a refusal as final and continued the chain of sends. A client of 3.1.1 sees only a closed connection, and repeats the publication.
- **Fix:** A publication whose refusal no packet can carry ends its chain and its connection. In MQTT 5 the refusal has a code, so the chain continues. If that answer is lost, the repetition can still follow later publications.
- **Test:** tests/mqtt/test_mqtt_connection_ends.py.
- **Cost:** Protocol version 6.
