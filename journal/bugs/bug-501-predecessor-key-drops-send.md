# Bug 501: A send to a recreated group was acknowledged and never delivered

**Found by.** A model that tested the features of groups, and a model that checked recorded histories.

**How it showed.** A name was deleted and created again, and a sender numbered its idempotency keys from 1 again. An equal payload got the deleted
group's sequence, and nobody received it.

**Cause.** A key's row belongs to the name, and `decide_send` answered from it without asking which group had saved it.

**Fix.** A group stores its first sequence. Under a key with a lower sequence, another request is a new send, and an equal one is refused as
`idempotency_conflict`. A retry after a deletion alone still gets its first answer.

**Other options.** Keys that end with their group would save a true retry twice, once in each group.

**Cost.** A new message that equals a predecessor's and has its key is refused. A group's record has one more number. A group that was created before
the upgrade knows its predecessor only while that one owes a message, so the first fix still lost such a send. Bugs 527 and 528 have the rule for those keys.

**Test.** `key_of_a_deleted_group_neither_drops_a_send_to_its_successor_nor_saves_a_retry` in crates/shard. It replaces a test that required the old
answer. The simulator's model now requires the refusal. The upgrade has
the test of bug 527.
