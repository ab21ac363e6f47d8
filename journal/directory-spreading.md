# Spreading the directory

**Problem.** Every peer holds the directory. At 150,000 peers it changes about 50 times a second, a wake-up costs 30 µs
(measured), and a node may use 1 ms of CPU per second when idle. But a failover in a small cluster should reach the
senders in milliseconds, and the controllers' load must not grow with the number of peers.

## Options

None but the last was built. The costs are extrapolated from the wake-up cost.

| option | idle cost per peer | why not |
|---|---|---|
| peers poll the controllers | 2 wake-ups per poll | 150,000 requests/s at the leader for a 1 s delay |
| multicast each delta at once | 50 wake-ups/s and their acknowledgments: over 3 ms/s | three times the budget |
| pull from ring neighbors only | free, on the pings | with two fixed neighbors a change needs thousands of rounds |
| a fixed 1 s batch | under 0.1 ms/s | adds up to 1 s to every failover, even with 3 peers |
| **batches whose interval grows with the fleet, and pull on demand** | the same at full size | chosen |

## Decision

- The leader multicasts its committed deltas at most once per 2.5 ms × √peers, from 10 ms to 1 s. The first delta after a
  quiet interval does not wait. The first plan was linear in the fleet size, which gives 10 ms at 1,000 peers: while they
  start, that is 100,000 deliveries/s. The square root gives 78 ms there and the same 1 s at 150,000.
  On real machines that was still too often at 14,550 peers: three batches a second and their acknowledgments raised the
  datagrams per delivery from 3.6 to 6.7 (measured). The interval is now also at least 0.1 ms per peer, and the last hop
  goes unacknowledged.
- A peer that needs a version now does not wait for the batch. A held datagram, multicast frame, shard directive or
  redirect names a version and a peer that has it, and the deltas are fetched from that peer.
- Pings carry versions, which repairs a lost last batch. A neighbor that is ahead is asked only after one batch interval.
  The controllers and those who pulled are always ahead of the batch, so asking at once would spread every delta twice.
- The history is 384 KiB of encoded deltas. Peers in one process read the shared directory cache instead: a private
  history for each of 150,000 simulated peers would need 59 GB (extrapolated).
- Snapshots come from ordinary peers, one 40 kB chunk per round trip. The server pins at most two versions for all its
  clients, so it has no state per client. A new peer whose source lacks its admission gets that delta from the leader.

## What ends a process

The first plan was to exit on the leader's `Superseded` and to restart on its `NotAdmitted`. A deposed leader with old state
gives both answers for a healthy new process. Now only the committed directory proves a takeover. A restart takes the
identity over, so it needs the removal in the directory and also the leader's word that no newer process has followed.

## Known limits

[directory-at-scale.md](directory-at-scale.md) has since changed the tree and the intervals.

- At full size a sender that is not redirected learns of a new primary up to 1 s late.
- A cold start of 10,000 peers broke the way snapshots were served. [fleet-start.md](fleet-start.md) has its replacement.

## One datagram a second

Churn of 2% added 2.5 datagrams per peer and second at 150,000 peers, and now adds 1.0 (simulated).

| change | its own gain |
|---|---|
| The last hop is unreliable | At 20,000 peers, 1.55 to 0.83 datagrams per peer and second |
| A restart is a change of 36 bytes instead of 71, and a batch leaves before it needs a second datagram | None at 20,000, where a batch is small. At 150,000 they make it one datagram; not measured apart |
| The last relays serve up to 32 peers each | None at 20,000. At 150,000 a third of the peers relayed (calculated), and now under a tenth |

The wrong guess was the shape of the tree. The counters then showed one acknowledgment for every frame. The last hop was
*recoverable*, but a process skips acknowledgments only after it has seen 200, and an idle peer is a relay for 5 s.

The cost is that a batch no longer finds dead peers by the way. An idle one is found by the ring's pings, within 4.6 s.
