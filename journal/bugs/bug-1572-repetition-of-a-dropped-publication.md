# 1572: The repetition of a dropped publication follows later ones (one part is open)

- **Found by** a tester (a model), with real nodes and Paho. 0.5.0 has it too.
- **How it showed:** A device cleared a retained topic and then set it, and its connection lost both answers. After the repetitions, the confirmed value was gone. With a first subscriber between two publications, that one got 2 and then 1. In MQTT 5, a refusal at `max_bytes` had the same effect.
- **Cause:** A dropped or refused publication left no record of its key. So its repetition was new, while that of the later one had no effect. The simulator's checker had accepted any such order in a group that can be absent or full.
- **Fix:** The device's fence in the group's shard keeps the digests and the refusals of its last such sends, and a repetition gets the same refusal. It keeps 128 in MQTT 5, and as many as the session has open exchanges in MQTT 3.1.1. The digest includes the content, so a client that has lost its state and reuses an identifier loses no other message. At QoS 1, only a PUBLISH with DUP is a repetition, so an application can still retry its key after a refusal. A refusal ends an exchange at QoS 2, so the session keeps the keys of its last 128 refused ones for a PUBLISH with DUP. MQTT 3.1.1 closes at a refusal and saves nothing behind it, so only an absent group counts there.
- **Test:** tests/mqtt/test_mqtt_repeated_publications.py, `repetition_of_a_dropped_publication_follows_no_later_one` in the scripted simulations, and the checker without that exception.
- **Cost:** Protocol version 6. Each keyed publication has about 5 more bytes on its way to the primary. A refused one adds an entry to the commit of its refusal, and 24 bytes of memory to the fence, which then lasts for the retention period if its group exists.
- **Not covered:** A refusal that precedes the decision of the send: by the token, by the size limit, of the group's creation, or for lack of space to restore an archived member. Nor is any refusal on a nearly full disk ([1578](bug-1578-refused-sends-fill-a-disk.md)), or most repetitions at QoS 1 without DUP ([1577](bug-1577-removal-repeated-without-dup.md)). The test is `test_repetition_of_an_unauthorized_publication_follows_no_later_one`.

## Other options, by reading

| Option | Why not |
|---|---|
| Create the group, save the message, and delete the group | Three commits per publication, no 0x10, and refusals at a namespace's limit of groups |
| A row for the key, without a group | Rows of keys live by their group's record, so each absent name would need one |
| Record the drop in the session | A later publication would have to wait for that commit, and QoS 1 has no state there |
| Refuse a send that is older than the last saved one | The keys of applications have no order, and each saved send would change the fence |

In three alternating runs of 10,000 publications at QoS 2 on a loaded machine, a dropped one took 43 to 78 µs of the nodes' CPU time before and 49 to 68 after, and a retained one 64 to 82 and 66 to 90. The noise exceeds the differences.
