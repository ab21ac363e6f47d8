# 1572: The repetition of a dropped publication follows later ones

- **Found by** a tester (a model), with real nodes and Paho. 0.5.0 has it too.
- **How it showed:** A device cleared a retained topic and then set it, and its connection lost both answers. After the repetitions, the confirmed value was gone. With a first subscriber between two publications, that one got 2 and then 1.
- **Cause:** A publication to an absent group left no record of its key. So its repetition was new, while that of the later one had no effect. The simulator's checker had accepted any such order in a group that can be absent.
- **Fix:** The device's fence in the group's shard keeps the digests of its last dropped sends, and a repetition of one is dropped again. It keeps 128 in MQTT 5, and as many as the session has open exchanges in MQTT 3.1.1. The digest includes the content, so a client that has lost its state and reuses an identifier loses no other message. At QoS 1, only a PUBLISH with DUP is a repetition, so an application can still retry its key after 0x10.
- **Test:** `test_repeated_removal_keeps_a_later_value` in tests/mqtt/test_mqtt_repeated_values.py, `repetition_of_a_dropped_publication_follows_no_later_one` in the scripted simulations, and the checker without that exception.
- **Cost:** Protocol version 6. Each keyed publication has 4 more bytes on its way to the primary. A dropped one adds an entry to the commit of its refusal, and 8 bytes to the fence, which then lasts for the retention period if its group exists.

## Other options, by reading

| Option | Why not |
|---|---|
| Create the group, save the message, and delete the group | Three commits per publication, no 0x10, and refusals at a namespace's limit of groups |
| A row for the key, without a group | Rows of keys live by their group's record, so each absent name would need one |
| Record the drop in the session | A later publication would have to wait for that commit, and QoS 1 has no state there |
| Refuse a send that is older than the last saved one | The keys of applications have no order, and each saved send would change the fence |
