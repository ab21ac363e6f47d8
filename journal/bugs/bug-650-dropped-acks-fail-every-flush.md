# Bug 650: After many dropped acks, each `flush_acks` of an embedded node failed

**Found by.** A model that tested the embedded API after the fix of [649](bug-649-flush-confirms-interrupted-durable-ack.md), which caused it.

**How it showed.** A program on a current-thread runtime called `ack` for 900,000 messages of one group in one loop, and repeated the last ack after the failed flush.
All later flushes and `shutdown` failed, although that ack was saved. Nothing was lost.

**Cause.** The full command queue recorded each dropped ack as refused. Over 262,144 refusals set an overflow flag, which no repeated ack clears.

**Fix.** The queue records only the highest dropped sequence of each group, which covers the lower ones. Ack requests and the acks of membership events are still recorded one by one.

**Cost.** If the highest dropped sequence is invalid, the valid ones below it are not tracked separately.

**Limit.** By reading, the flag is still set by over 262,144 refusals without a flush between them. A group adds at most one for its messages each time that the event loop takes commands from a full queue.

**Test.** `full_queue_records_only_the_highest_dropped_sequence_of_each_group` in crates/node.
