# The controllers' Raft library

## Problem

The directory and the shard assignments need consensus among about 7 peers, with learners and membership changes. The code
must run in the deterministic simulator, and nothing may be vendored.

## Options

| library | for | against |
|---|---|---|
| **raft-rs 0.7.0** | sans-I/O, learners, pre-vote, years of use in TiKV | last release in 2023; advisories on protobuf 2 and fxhash; `protobuf-codec` runs a bundled `protoc` at build time, and has none for Apple silicon |
| openraft | maintained | asynchronous with a private engine, so the simulator would need its own runtime |
| omnipaxos | sans-I/O | no learners; calls itself in development |
| raft-io | sans-I/O, seeded | very new; syncs inside `step` |

raft-rs won on determinism and maturity. Only it was built into the product; the rest of the table is from reading.
The protobuf advisory concerns parsing. Messages and log entries use our own serde types, so no bytes from the network
or the disk reach the protobuf parser.

## How it is driven

- **No ticks.** The plan was to override the randomized timeout before every `tick`. Never calling `tick` is simpler:
  our deadlines call `campaign` and `ping`, and the lease and the quorum check take a few lines. raft-rs still draws a
  random timeout, which nothing reads. A test checks that equal seeds give equal histories.
- **Staggered timeouts.** 300 ms, plus 45 ms for each voter with a lower ID, plus up to 22 ms. A uniform draw from
  300 to 500 ms was rejected on paper: two rounds at 80 ms take most of that window, so votes would often split.
- **Results are replicated, not commands.** Followers run no placement code, so a new placement rule cannot make
  replicas diverge. One entry is in flight and requests queue behind it, which batches without a timer. The price is up
  to one more commit of latency for a request.
- **Snapshots** go in acknowledged chunks of 256 KiB, since a fleet's state exceeds the largest frame.

## What went wrong

- raft-rs panics if it is told that a snapshot is applied before it is told that the snapshot is durable. Its examples
  write synchronously and never meet this.
- Clearing the leader ID at a timeout made `has_ready` true, and the check for pending writes then skipped the first
  campaign. Killing the leader cost 750 to 850 ms until its shards were activated again; with the fix, 450 to 540 ms
  (simulated, 20 seeds, 3 to 10 peers, 2 ms fsync, model shards that activate at once).

## Weighed again, when voters became processes

The rewrite was the cheapest time to change libraries. These facts are from reading, in January 2027.

| library | kept | cost of using it |
|---|---|---|
| **raft-rs 0.7.0** | Released in March 2023; eight commits in the last year. Only the unreleased branch makes protobuf optional, and fxhash stays | None new |
| openraft 0.10.2 | Best: 1,349 commits, mostly by one author, and Jepsen tests. It fixed a reuse of log IDs in October 2026 | Its engine is private, so three simulators would need an async executor |
| raft-io, simraft-core, crafty-core | Sans-I/O, but new | Unproven |

raft-rs stays. It is not well kept, but the case against it shrank. Before, we withheld votes from it and edited its terms and its log, so
its maturity proved little. Now it runs as published, in a fault model milder than its own, and only `crates/consensus` names it. We still
set `leader_id` at a timeout, and make a generation's coordinator its first leader through `become_leader`. Its joint consensus and its start from a
snapshot had not been tried, and needed no workaround. The two advisories remain: protobuf parses nothing from outside, and fxhash hashes only Raft IDs.
Change if a safety bug in it goes unfixed, or if openraft exposes its engine.
