# Stored formats that can change

## Problem

Up to 0.3.0 the structs in memory were the disk format, through postcard, which has no field numbers. Each field that 0.3.0 added needed a trick: a failed decode was repeated with
32 appended zeros, a flag sat in a clock, two versions shared a `u128`, and several values had trailers. A field could not be removed at all, and no test would have noticed a changed layout
in a type that the fixtures did not happen to use.

## Options

| Option | Finding |
|---|---|
| A frozen copy of each type for each release, with conversions | Every new field copies the tree of about 25 shard types again, and needs their private fields |
| prost | Not built. It has no maps with tuple keys, fixed arrays or `Duration`, so each type would need a second one and two conversions |
| A serde format with field names, such as CBOR or MessagePack maps | Not built. The names of a group's 13 fields take more bytes than its values |
| minicbor for everything | By count, 4 to 5 more bytes for each recipient, which has about 30. With many groups, almost every send causes one encoding of its group's record |
| **minicbor for records, postcard inside for what is numerous** | Chosen. One more byte for each recipient, and about 8 for each group |

Measured with `measure_shard 20000 100000 1000`, without LTO, on a busy machine, alternately:

| | Before | After |
|---|--:|--:|
| CPU per send, µs | 41.2, 55.4, 49.7 | 45.8, 40.4, 41.6 |
| CPU per first send to a group, µs | 118.7, 125.4, 123.4 | 126.2, 146.6, 123.7 |
| Stored after creating the groups, KiB | 36,745 | 38,552 |

The noise is larger than any difference in time. The records grow by 5%. A send's log entry, its row and its messages keep their bytes.

A checkpoint writes only changed records, so one storage mixes formats, and each value must name its own. A tagged value starts with `80 00`, an overlong varint that postcard never writes.

The frozen layouts are not converted field by field. They are decoded by position and encoded as CBOR, which the current type then decodes. So they name no current type, and neither an added nor a removed field touches them.

## Golden files

Samples written by hand show that a type decodes, but not that an entry still has its effect. So the golden file of a state machine is a log with checkpoints, which the release's own code has written.
The test replays the log, and compares the result with the loaded checkpoint. Once, it also ran on 600 logs of 300 entries from each release (measured):

- 0.3.0: no difference in 3,000 checkpoints.
- 0.2.0: a replay records more than that release stored, namely the forgotten callers, the long hash of a call's group, a member's absence clock and, in 81 checkpoints, `last_archived_sequence`.
  The code of 0.3.0 already allowed for the last one. The committed logs are the first three, which lack that case.

Messages have about 250 variants, counting nested ones, and a forgotten sample is the likely mistake. So their samples are derived from `Deserialize`, by a deserializer that visits each variant once.
Tagging them showed that the test of arbitrary Raft messages had used an outdated layout, so every frame of it had been dropped as malformed.

## What stays

`Header::is_upgraded` still selects the rules of 0.2.0 in 29 places. Its entries are not only replayed at start: a primary also sends its log's tail to a replica that lacks it, and snapshots and splits can happen before `Entry::Upgrade`.
A frozen module would therefore be a second live state machine, and that of 0.2.0 has about 3,500 lines with its unit tests. The golden logs now pin those branches. They can go with the first release that no longer opens logs of 0.2.0.

The flags in a key's row, in a skipped span and in the directory's peer rows stay too. Those values are positional and numerous, and their layouts are frozen.

## A wrong guess

A scripted test of commit notices failed once records were 5% larger. The first guess was that its backup had been paused as full. In fact no disk had become scarce: the test had relied on where its sends happened to be refused.
