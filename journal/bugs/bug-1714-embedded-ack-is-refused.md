# 1714: An embedded subscription's valid ack is refused (not reproduced)

A tester (a model) showed it on 0.5.0, but only that sentence remains. These cases ran with embedded nodes after the fixes of 1703, 1704 and 1715, and not on 0.5.0. None had a refused `ack`:

- Late and repeated acks, plain and durable, after a leave, a deletion, a purge before or after it, and a new group of the same name.
- An ack before the admission of a restarted node, with and without a `directory_cache`.
- Acks of buffered messages after the node was marked down, and after its lease had expired, with the group present or deleted.
- 100 acks of the node's own sends, right after their results.
- 5,974 prompt, late and durable acks in 20 s, while groups were created, left, joined, purged and deleted, and new subscriptions took over.

Two refusals did occur, and neither loses a cursor. After an expired lease, `ack_durably` gets `not_member`, because the membership is dropped. Before the admission, `flush_acks` gets `unavailable`, and a later one succeeds.

Not tried: events that stay in a subscription's buffer across a move to a successor cluster, or across a restore. The bug has no test and no row among the known issues, since nothing shows it.
