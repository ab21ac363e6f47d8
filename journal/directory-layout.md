# The directory's memory layout

## Problem

Every peer holds all 150,000 records and 65,536 primaries within a 20 MiB process. The simulator runs 150,000 peers in
one process, so they must share one copy, also while each applies the deltas by itself.

## Options

| option | size | basis |
|---|---|---|
| a `Vec` of `PeerRecord` and a `HashMap` from ID to index | about 20 MB, copied whole by a change to a shared value | estimated, not built |
| **parallel copy-on-write arrays in chunks of 256, and a linear-probing table of 4-byte slots** | **11.3 MB** | measured |

A record takes 66 bytes, of which the ID and the key are 48. The other 12 bytes of an IPv6 address are in an array that
an IPv4 cluster never allocates; an all-IPv6 fleet needs 1.8 MB more. State, site, incarnation and host are in their
own 12-byte array, which is all that forwarding reads. A cluster of 3 peers has under 1 kB of tables.

The host is a 32-bit hash. Among 150,000 hosts about 3 pairs collide, and each then counts as one failure domain.

A shard stores its primary's index without an incarnation, and removing a peer does not clear it, because that would
scan all shards at each removal. It is a routing hint: the receiver knows whether it serves the shard.

## Sharing between peers

The first idea was a pointer from each version to its successor. A strong pointer lets one paused peer retain every
later version. With a weak one, a peer that falls behind computes its own successor and never shares again. So
`DirectoryCache` keeps the newest versions by number, and a peer that is behind or has decoded a snapshot rejoins the
shared value at any retained version. An entry is used only if the previous history hash and the delta both match.

## Numbers

Measured by `cargo run --release -p listcast-forward --example measure_costs`: the range of three runs on a loaded AMD
EPYC, with uniformly random keys.

| operation | time |
|---|---|
| `get_live_endpoint`, by index | 8 to 20 ns |
| `find_live_endpoint`, by ID | 118 to 175 ns |
| `find_shard` | 4 to 6 ns |
| `apply_delta` of one admission, in place | 0.6 to 0.8 µs |
| the same while a clone exists | 42 to 47 µs |
| encoding and decoding a snapshot | 57 to 79 ms |

A lookup by ID reads three arrays in sequence, so a caller that resolves a large group should cache the destination set
and rebuild it only after a change.
