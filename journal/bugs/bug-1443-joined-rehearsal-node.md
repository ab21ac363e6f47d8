# 1443: A node that has joined a rehearsal stops a single live node (open)

- **Found by** a tester (a model), with real nodes, as the rest of 1442.
- **How it showed:** That node restarted with the live secret and seed. A live cluster of one node then answered 503, also after its restart.
- **Cause,** by reading: Only a restored directory has `predecessor.id`. `observe_published_state` gives up a log without a final ID for the final ID of any peer, also that of a successor.
- **Not attempted,** for lack of time. Ignoring a successor's ID there may not be enough, because the rehearsal's controller could still take the lead, as in 1442.
- **Test:** An expected failure in tests/durability/test_rehearsed_restores.py.
