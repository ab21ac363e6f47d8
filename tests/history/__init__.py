"""Records what applications do and see while real nodes fail under load, and checks that record against the promises.

It complements `listcast-blackbox`: it uses the three client libraries and shared workers, changes the topology, and
checks lists, member pages, settings, `long_absence`, MQTT clients and the contents of a restored backup. One manager
per name makes that name's changes one after the other, so the checker knows every state and needs no search. After a
change that ends as unknown, the group is not checked further.

It does not check:

- Late expiry, a needless `long_absence`, or a refusal below `max_bytes`. `max_bytes` has a margin of 30%.
- A member's progress before an `expired` gap. It checks only the age of the messages, or dormancy.
- Which worker holds a group. Once a worker or its node has failed, a shared subscription may repeat events.
- Concurrent changes of one group's membership, open groups, and HTTP sends.
- Idempotency keys for longer than the cluster's retention period.
- The wills, retained values and filter changes of MQTT clients, and groups that they share with peers.
- A successor under faults, and the order and the whole backlog of its members. It checks their notices, gaps and first
  new messages, and reports every other skip of sequences.
"""
