# Deleting one message

A chat must be able to remove one message: hidden from every reader at once, and gone from every disk within a stated time. The payload can be in a log, in rows, in a sealed segment, and in the memory of members and edges.

## Hiding

The entry `DeleteMessage` puts a *tombstone*, the message without its payload, into the group's record. Reads prefer it to any row or extent, so hiding depends on no disk and no holder. It goes when the message is trimmed.
The row is dead from then on, and `is_sealable` is false, so no later segment has the message.

A member may have buffered the payload. Each status lists the deleted sequences above the member's ack, and the member erases them, also if they arrive later. Beyond 256, a version number makes it drop the older part of its buffer and fetch it again. See [the notices](deletion-notices.md).

## Erasing

| Place | Mechanism |
|---|---|
| Log | Three checkpoints, which truncate each of the two files when it is recycled |
| Rows | Each segment of the storage that has the key is rewritten, however full it is. A rewrite that keeps the row, as for a pinned snapshot, repeats the request |
| A replica that was moved away | The same for all its rows, 20 s after its release, because it learns of no later deletion |
| Sealed segments | The entry sets `needs_erasure` on each segment whose region has the row. The [existing rewrite](backlog-tier.md) replaces it, so its invariants on copies and on deleting them are unchanged |
| A segment that is being built | The draft inherits the mark, and is rewritten after its commit |
| A segment shared after a split | Each half rewrites it like a sparse one, because the other half's deletions do not reach it |

The requests to erase rows are not stored. After a restart or a snapshot, they are made again from the tombstones and from the header's last 256 deletions.
That missed a dropped message with 256 later deletions, and the log of a released replica that crashed. So three cases now erase without knowing the keys:

| Case | Erased |
|---|---|
| The manifest says, in one byte, that an erasure was unfinished | The log, and every dead row of the node |
| A snapshot's last 256 deletions start after those of the copy that it replaces | Every dead row of the shard |
| The log has records of a shard without a copy. This case has no test | The log |

A rewrite that cannot yet classify some rows repeats the request for their region. Storing the keys would be exact, but has no bound, and does not help a replica that was down.
Erasing at every start needs no format, but rewrites all rows at each restart of a rolling upgrade.

## Rejected

- **A tombstone as a row.** It needs no limit per group, but would be sealed again, so two segments would have one sequence and a read of the older one would show the payload.
- **Overwriting the bytes in place.** It breaks the checksums and the parity, and the copies of a segment would differ.
- **A key per message, which is destroyed.** Every send would pay for it, and the key has the same problem.
- **Dropping the members' buffers at each deletion.** One deletion would make every member fetch its backlog again.

## Limits

- A group has at most 100,000 tombstones, which are in memory, and its record is written whole at a checkpoint.
- A damaged segment stays while it may have the only copy of a lost block, and so does a copy that a restore or an accepted loss has left behind.
- Steady deletions cost a node three checkpoints every 5 s, and a rewrite of each sealed segment that they touch.

## Tests

`tests/retention/test_deleted_messages.py` searches every file of seven nodes for the payloads, also after a replica has missed the deletion and the primary was killed.
The simulator deletes messages under all its faults. It checks that no later read has the payload, and that each segment with a deleted message has the mark. It does not search its disks.
