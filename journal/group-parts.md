# The parts of a large group

**Problem.** A checkpoint encoded each changed group whole, in one step of the event loop. With 200,000 keys or 100,000 deleted messages, that [stalled the shard's other groups](old-shard.md) at every checkpoint, and rewrote megabytes for a few changes.

| Option | Result |
|---|---|
| A record per key and per deleted message | Not built. Each record has its own key and an entry in the storage's index, which costs more than the element |
| A copy-on-write table that another thread encodes | Not built. It still writes the whole group, and the shard's code has no threads |
| A base record and records of changes | Not built. The base must be rewritten now and then, which is the same stall |
| Parts by a hash of the key | Not built. Random keys touch most parts between two checkpoints |
| **Parts by sequence** | Built |

A part is a record with the elements of 32 consecutive sequences: the latest message of each key with the owner of its lease, the sizes, the transient values and the deleted messages. A new value changes the last part and the part of the value that it replaces. A checkpoint encodes the changed parts one by one, in its usual steps.

A table moves to parts at 1,024 elements, once protocol version 6 is active, and stays there until it is empty. So small groups, and every record that 0.5.0 may read, keep their layout. The simulator lowers the threshold to 2. A start or a snapshot joins the parts to their groups after the last record.

## Costs and limits

- A table in parts also maps each sequence to its key, which takes about 65 bytes per key (calculated).
- The members, the former members' locators, the spans and the ended keys are still in the group's record.
- The move to parts, and the joining at a start, visit the whole table in one step.

[Performance](../docs/performance.md#an-old-shard) has the figures.
