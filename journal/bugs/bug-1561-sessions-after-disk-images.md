# 1561: Sessions trust their state after a start from disk images (partly open)

- **Found by** a tester (a model), with real nodes and stock clients. A new publication at QoS 2 was not saved, and an undone subscribe gave no notice.
- **Cause:** Only the index floor of an accepted loss marked a session, and not a skip.
- **Fix:** A skip marks it as possibly restored. A subscriber of the gap topic gets a notice, and identifiers are released before their use. See [the design](../qos-2-with-stock-clients.md).
- **Test:** tests/mqtt/test_mqtt_disk_images.py.
- **Cost:** Protocol version 6. A power loss of most replicas causes the same notice and PUBRELs.

## What stays open

A power loss gives the node the same disks as an image of that instant, and a CONNECT has nothing about the client's state. So each answer also applies after every power loss.

- A session without the gap topic can be told only by Session Present = 0. That makes its client discard its exchanges, and would end every such session, with its backlog, at each reboot of a single node.
- A PUBLISH with an open identifier and the same content is either the repetition, or a new message. Saving it would break exactly-once after each power loss. The DUP flag [does not tell them apart](bug-1568-repetition-without-dup.md).
