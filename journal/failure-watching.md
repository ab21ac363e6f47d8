# Watching for failures

**Problem.** The transport notices a dead neighbor within about 250 ms, but only if something is sent to it. An idle dead
peer may hold replicas, so it should be marked down within 2 to 3 s. The idle budget is 1 ms of CPU per second, at 30 µs
per wake-up and about 20 µs per cold send (measured).

## Options

Costs are extrapolated from those two figures. Only the last option was built.

| option | cost per peer | why not |
|---|---|---|
| heartbeats to the controllers | 1 wake-up/s | 150,000 datagrams/s at the leader |
| one random peer per round, as in SWIM | 0.13 ms/s, and a key agreement on both sides | a peer is missed by 37% of rounds, so the tail is long |
| one-way heartbeats to ring neighbors | 0.13 ms/s | both sides must agree on the ring, and they do not during churn |
| reliable pings, judged by the transport | 0.29 ms/s | delayed acknowledgments add wake-ups and carry no directory version |
| **unreliable ping and pong to two fixed peers, each second** | 0.23 ms/s | chosen |

## Decision

- A peer watches the next live index, and a peer half-way around the ring, on another host if one is near. The first plan
  was "the next two peers on other hosts". That is wrong when a host's 150 peers have consecutive indexes: they all watch
  the same two peers, and the other 148 of that host have no watcher. The plain successor guarantees a watcher; the far one
  covers a host that fails at once.
- Four unanswered pings, 150 ms plus a round trip apart, are a suspicion. The round trip is a decaying maximum per site, and
  late pongs raise it, so the timeout stretches under overload.
- A flush more than 100 ms after its deadline restarts every probe. A paused or starved watcher therefore reports nobody.
- A suspicion is reported in batches 50 ms apart, and again only on new evidence, with backoff from 250 ms to 4 s. The
  controllers confirm it through witnesses. Each suspicion also refreshes the local directory, at most twice a second,
  because the silence may mean that this peer is the one that was marked down or removed.

## Figures

Simulated, with `cargo test -p listcast-peer membership -- --nocapture` (0.4 ms round trip):

| | |
|---|---|
| kill of an idle relay until all 8 other peers have it down, 4 seeds | 0.83 to 1.65 s |
| datagrams sent by an idle relay among 24 peers | 4.0/s, none to the controllers |
| directory changes caused by a peer's return from a 20 s pause or partition | 1 (its own) |

Measured once, on 16 idle node processes over 20 s (development build, a machine with a load average near 100 on 32
cores): nine used 0.64 to 0.72 ms of CPU per second, three times the estimate above. The other seven, as many as there are
controllers, used 2.3 to 2.8 ms/s and one of them 8.1, which is over the budget. A release build has not been measured.

## Leaving without being suspected

A draining peer announces its exit, so nobody waits for a timeout. At first it did so as soon as its shards had resigned,
7 ms after the signal, and a test found a shard unavailable at that instant: the successor was still recovering. Now it
stays until the directory names other primaries, or for 1 s more. The drain of an idle peer takes 15 ms (simulated).

## Known limits

- A run of dead peers whose far watchers are dead too is found one index per round from its start.
- A peer that cannot reach the leader has no relay for its requests other than the transport's detours.
