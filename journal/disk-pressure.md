# Disk pressure drops no history

## Problem

Up to 0.3.0, all histories on a disk shrank once it was three quarters full. One group's backlog therefore shortened every other group's history, whatever `history_ms` said.
A drop cannot be undone, so it must not follow a failing disk, another program, a copy, a restart or dead rows. It therefore rested on an estimate of the live data's physical size,
with a "base" per host that was stored in each checkpoint. 25 of the 78 bug files of storage name that mechanism in their title, and bugs 363, 372 and 385 were still open.

## Options

| Option | Result |
|---|---|
| Correct the estimate again | Not tried. Bug 380 was the last such fix, and 385 is worse than in the release before it |
| Each admitted byte displaces one byte of the shard's oldest history | Not built. It needs no estimate, but one group still shortens another's history, and a shard without history cannot displace its neighbor's |
| A cluster setting for history bytes, divided among the shards | Not built. It drops a busy room's history on an empty disk |
| **Drop nothing, and refuse the largest names first** | Built |

## Decision

History ends only by its own group's `history_ms`, `max_bytes` or a purge. A compact group's limit of a million messages acts like `max_bytes`. History counts toward a name's share like any other message.
Every figure that remains decides only a refusal, a copy or the time of a checkpoint, so an error in it loses nothing.

Deleted: `live_size.rs`, the key overhead of segments and its reads at start, the `budget` file, the manifest's live record, the second "lasting" capacity, the 60 s shortage timer, two replica messages and two scans' worth of code.

Three things had to change with it:

- **A lowered `max_bytes` evicts at once.** It used to act at the next send, which a full disk refuses. Otherwise a purge would have been the only way to free part of a history.
- **A send that the disk refuses evicts nothing**, also when the group is at its `max_bytes`.
- **A scarce replica still moves to a spare host early**, now to avoid refusals, and so also for backlogs.

`sort=backlog` now counts history, since it is how an operator finds what fills a disk.

## Cost

A cluster that relied on histories as a cache fills up, and then refuses its largest groups. With `n` equally large names, `1 / (4n + 1)` of the disk stays free, so thousands of them leave almost nothing for other groups.
`max_bytes` per group prevents that. The changelog has the upgrade step.

## Tests

`crates/shard/tests/host/disk_pressure.rs`, and the scripted disks of the simulator. Its checker no longer excuses a shortened history after a shortage.
