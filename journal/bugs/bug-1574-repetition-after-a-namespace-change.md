# 1574: A publication at QoS 2 is saved again after a change of the namespaces

- **Found by** a tester (a model), with real nodes and Paho. 0.5.0 has it too.
- **How it showed:** A PUBREC was lost, and `namespace create` moved the topic before the reconnect. The repetition was saved in the new group too.
- **Cause:** An open exchange has only its key, and keys belong to a group.
- **Fix:** A session stores the topic version from which its publications have been open. If a later change concerns the topic of a repetition, the edge first asks each group that the topic can have had for the key, which also fences a late first attempt. It sends only if none has it. Storing the group per exchange would not do: the edge may move an attempt after that save, and 4,096 of them have no room in the state. Asking for each repetition, without a stored version, would make every namespace's repetitions depend on further shards.
- **Test:** tests/mqtt/test_mqtt_repeated_publications.py. The simulator changes no namespace under its MQTT clients.
- **Cost:** Protocol version 6. Such a repetition takes up to one further commit per level of its topic. A publication with an `idempotency-key` is not covered, because that counts only within a group.
