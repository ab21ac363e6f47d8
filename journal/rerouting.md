# Rerouting around a failed next hop

## Problem

A crashed relay takes its whole branch with it until the directory marks it down. Retransmitting to the branch's
members directly turns one send into a storm, and a relay that is only slow makes every retry a duplicate.

## Design

- The forwarder keeps no sent frame. At the first `Unresponsive` event (250 ms plus three round trips) the transport
  lists the neighbor's unacknowledged frames, and their headers say who is still to be reached. Keeping copies in the
  forwarder would need acknowledgments of its own or a timer for every frame.
- The branch goes on as one frame to another of its destinations, and the failed hop is avoided for 10 s.
- A header counts the retries left on its path (6). That does not bound duplicates when every relay is slow, because each
  level multiplies the previous one's. So each forwarder also has a token bucket: 512 KiB, refilled by 20% of its regular
  traffic.
- What is still missed is repaired by the shard's notifications.

## Numbers

Simulated by the test `half_dead_destinations_cause_no_storm`: 4 KB to 40,000 members, of which 20,000 are dead and
still listed as up.

| variant | frames | live members reached | frames from the sender |
|---|---|---|---|
| with detours in the forwarder, fan-out 18 (commit 91d3057) | 78,584 | 19,075 | 59 |
| without, fan-out 18 | 38,385 | 19,158 | 39 |
| **without, fan-out 12** | **37,241** | **18,658** | **26** |

No member got two copies. About 7% of the live members are behind a path that used all its retries.

## What failed

The first version also sent a frame for an unresponsive destination through a third peer, learned which relay worked,
and probed the direct path. It passed its partial-partition tests, but doubled the frames above, and it helped
multicast only: requests and replication cross the same broken link. The transport relays datagrams for every channel,
so the forwarder's detours were removed.
