# Telling members and edges of a deletion

Testers got deleted payloads from a member's buffer, an edge's cache and an embedded subscription's queue (bugs 1301, 1302, 1304 and 1311). There were three causes:
the list of deletions could lose an element, its notice could be lost, and one buffer never got it. None of the options below was measured; they were chosen by their worst cases.

## A complete list

| Option | Result |
|---|---|
| Only erase the payload when the notice arrives | Not enough. A deletion of a current value replaces that value at once, so a trim can precede the first status |
| Drop the buffer of a compact group at each deletion | Needs no state, but every slow member fetches up to 4 MiB again for each deletion |
| A list of the last 256 deletions in each group | A second stored structure beside the tombstones |
| **Keep the tombstone until its sequence is acknowledged** | Chosen. It changes one condition of the trim |

At the limit of 100,000 tombstones, those of replaced values still make room, except for the 257 highest. So a status lists all that its member needs, or says that it is incomplete.

A member also erases the payload, in memory and in the spool, and in a batch that arrives after the notice. That holds under the rules of version 5 too, if a notice has listed it.
An edge still skips a cached message by the device's list. Its cache is only in memory, several devices share it, and it delivers nothing without a status from after the last deletion.

## A confirmed notice

| Option | Result |
|---|---|
| Put the deletions into each multicast of the head | Up to 256 sequences in each reminder, for as long as one member is slow. No end, because nothing confirms it |
| Report the group's count of deletions | Changes the status too, and does not cover purges |
| **Report the log index of the status** | Chosen. Only a member whose status lists a deletion or a purge adds it, so other reports keep their bytes |

The primary keeps the index of the last notice only in the group's watch. A new primary takes the index at which it has created the watch, so it asks each such member once more.

## Limits

- With over 256 unacknowledged deletions in a group, a multicast that was delayed past the notice can bring back a payload that the list omits. The answer to a fetch cannot, because it has a status.
- The random simulations check that no buffer has a listed payload. They cannot demand that of a delivery, because a partition may delay the notice, and the client reads ahead. The scripted ones heal the network first.
