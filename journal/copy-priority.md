# The priority of a copy over new calls

Replaced by [holes that any holder fills](replication.md).

## Problem

[Black-box run 71508](blackbox-checks.md#sustained-overload) left a shard under-replicated for over 60 s. Temporary log lines
showed three causes. All measured figures are from 20 nodes on one core of a machine whose disk and other cores were busy, without
link-time optimization. Each variant ran once.

1. **A copy moved one window per round trip.** The window is 512 KiB, and the run queue made a round trip take 100 to 180 ms. That
   gave 2 to 5 MiB/s, against about 60 MiB/s once the load had ended. A slower copy also leaves more backlog for the next one.
2. **A restart of all nodes caused up to four whole copies per shard.** Nodes with a large backlog verify their files, and started
   up to 8 s after the others. Recovery went on without them. After SIGTERM of all nodes, the draining primaries shrank a configuration
   to two members as the others exited.
3. **A shard that had to copy before it could activate might never serve.** The controllers replace a primary that does not activate
   after 2, 4, 8, 16 and then every 32 s, and the copy started over each time. A run with many full restarts showed three such
   replacements. In the simulator, a shard with a copy of about 45 s was still unavailable after 300 s.

## Options for the copy's rate

| Design | Copies that restore a replica, MiB/s (measured) | Seed 71508 |
|---|---|---|
| No priority | 2 to 5; 1.4 while the disk was saturated | Fails at the replacement of peer 9 |
| Batches 400 ms apart | 0.4 to 5, once 13 | Stopped after 3 minutes |
| A window of 32 parts, and 4 MiB of staged rows | 1.8 to 2.6, while the disk was saturated, so inconclusive | Not run |
| Both, during every such copy | 6 to 13, once 28 | One copy took 53 s. Stopped at the full restart, with five copies unfinished after 24 s |
| Both, while the primary is saturated; 2 MiB of staged rows | 2 to 9 | Stopped after 7 minutes |
| **Also throttling the other saturated shards that load the host** | 11 to 29 for copies above 40 MiB; 7 to 18 with seed 71509 | Passes |

The primary delays batches instead of refusing calls. A refusal is a fast reply, which would open the callers' windows and
bring every offered call to the primary. That alternative was not built. A delay makes the callers refuse at their own nodes.

The larger window is not the default. On a saturated uplink each append waits behind the window, which is 42 ms at 100 Mbit/s (extrapolated).

`crates/sim/tests/scripted/copy_priority.rs` has a backlog of 66 MB and uplinks of 40 MB/s. Each test fails without its rule (simulated):

| Rule | Figure | With | Without |
|---|---|--:|--:|
| Priority | Duration of the copy under overload | 2.6 s | 16.8 s |
| Only while the primary is saturated | Longest send at a third of the uplink | 45 ms | 976 ms |
| Only while the copy makes progress | Sends/s, 2 s after the learner's disk has stalled | 1,131 | 32 |
| Other saturated shards yield | Their sends/s during the copy | 37 | 1,152 |
| Shards with spare capacity do not | Their longest send | 35 ms | 508 ms |

The two latencies are also 45 and 35 ms without any priority.

## Restarts

- If every log that recovery has read is from a restarted process, it waits for the other members: 40 µs per retained message, and
  at most 5 s per appointment. A member that never returns costs that much availability.
- A draining primary with an empty target proposes no configuration. On real nodes, both graceful restarts examined before
  the change left two members, and both examined after it left five. The simulator did not reproduce the shrinking, so a shard host test covers the rule.
- A restart keeps 4,096 entries for followers instead of 512, since a throttled batch is larger. This was not measured.
- A primary that cannot activate reports `Copying` every 500 ms while a copy makes progress, which restarts the controllers' timer.

The first two were not measured apart. Seed 71508 passed once without any of the four.

## Results

| Seed | Build | Longest time between two faults | Result |
|---|---|--:|---|
| 71508 | The priority alone | 27 s | pass |
| 71509 | All but `Copying` | 27 s | pass |
| 7, `--faults replace,restart-all --duration 180s` | All but `Copying`; this run showed cause 3 | 34 s | pass |
| 71508 | All | 25 s | pass |
| 71510 | All | 26 s | pass |
| 71508 | Commit df8015c | 32 s | pass |

That time bounds the recovery. It includes one or two confirmations of health of 2 s each, and a random pause of up to 2 s.

## Wrong guesses

- *Fewer calls to the shard will speed up its copy.* The other shard took the freed CPU, and the round trip stayed as long.
- *The empty disk caused the slow copy.* In the run examined, the erased node held neither large shard. The copies replaced intact replicas.
- *A queueing delay of 40 ms marks saturation.* Admission control held a saturated simulated uplink at 33 ms, so the threshold is 30 ms.

## What remains

- Only saturation at the primary is detected. A learner that is short of CPU or disk on another machine gets no priority.
- A learner stages the appends too. While other programs saturated the disk, its checkpoints grew to 22 MB and 13 s, and the copy got
  about 2.5 MB of each.
- A slow learner that still acknowledges a part every second keeps a saturated shard throttled for most of the copy.
- A single replica that returns after its removal from the configuration still needs a whole copy.
