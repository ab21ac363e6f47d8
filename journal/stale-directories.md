# Peers whose directory is stale, and that nobody contacts

## A peer that is marked down did not rejoin

Simulator seed 9564576: a relay saw both storage peers exit, and was marked down during a partition after their return. Deltas go only
to live peers, so a peer that is marked down must find that out itself. It had two ways: the version in a pong, and a refresh when it
suspects somebody. This relay had nobody to ping.

Scripts showed two more cases, which no seed had found. Neither healed within 120 simulated seconds.

- Three relays saw every controller exit. They answered each other's pings with equal versions, and suspected nobody.
- 200 relays listed three controller processes that had been killed and restarted. The watchers did suspect them, but a refresh asks a
  random peer, and ends with its answer. It reaches a controller only if it draws one.

| option | result |
|---|---|
| Refresh when the directory has no other live peer | Cures the seed. By reading, neither script; and a one-node cluster would refresh forever |
| The leader pings the peers that are down | Not built: a fleet has up to 30,000 of them, and a removed peer is not covered |
| Every suspicion asks a controller | Not built: overload would send the whole fleet to the controllers |
| **Ping controllers and seeds by address when the directory's controllers are in doubt** | Cures all three |

The chosen rule rests on the ring. Every listed live controller has a watcher. If it answers, its pong has its version. If it is silent, the
watcher searches. If it is the listed leader and no longer leads, it searches itself. If the listed leader is down, about eight random
peers search per round. A search is two unreliable pings, and the result spreads through the ring pings. A healthy cluster, of one node
too, sends none. A searching node also resolves its seeds' names again, which only a node that was not ready did before.

## One creation of 20,000 groups in 15 to 40 took 3 s

Debug logs had not shown the cause. Reading every node's `/v1/status` 1.1 s into the creation did. In a run of 3.37 s, two of 256
peers had directory version 24 of 30. Each had eight pending calls and had completed none, and no other peer had any.

A relay forwards a batch with the directory that it has before the batch. So a joiner misses the batch of its own admission, with the
deltas that follow in it, and later batches while its relay is behind (by reading). A further batch would show the gap, but a starting cluster falls
silent. The first ring ping then came after a whole interval, 4 s. The same cause made the start itself take 1 s or 4 s: in six slow
starts, 3 to 20 peers were behind after 2.2 s.

The first round now comes after four spread intervals, and at least 1 s. That is unchanged up to 40 peers and from 10,000 on, and costs
one earlier round per process. Measured with `bench --nodes 256 --groups 20000 --replicas 3 --write-quorum 2`, without link-time
optimization, alternating:

| cores | | runs | start | creation |
|---|---|---|---|---|
| 12 | before | 21 | 0.9 to 4.9 s | 0.45 to 3.37 s, one above 0.6 s |
| 12 | after | 21 | 0.9 to 1.6 s | 0.45 to 0.62 s |

Those are too few runs to show the rate of slow creations. The scripted test shows the bound: joiners catch up within 2 s.
On 20 cores with link-time optimization, 2 of 27 creations took over 1 s at 9a4a055, and none of 106 at dbdbb70, where the slowest took 0.77 s.

Not built: a refresh from the leader after each admission, which doubles its catch-up requests in a mass join; and applying a batch before
forwarding it, which does not help when the relay itself is behind.

*Wrong guess:* that a peer without a directory was marked down. Nobody was marked down in the slow run.
