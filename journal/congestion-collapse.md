# Overload that fed itself

## Problem

The first run on separate machines (10 machines of 2 cores, 150 nodes each, MTU 1,500) collapsed after 28 s at only 100
sends/s per machine, and never recovered. Nothing in the simulator had shown it, because simulated peers have unlimited CPU.

Measured, per second, for the whole cluster:

| | before the collapse | after |
|---|---|---|
| sends offered | 1,000 | 1,000 |
| datagrams | 34,000 | 138,000 |
| retransmissions (of which repaired a real loss) | 620 (4) | 11,000 (59) |
| detour probes; relayed datagrams | 570; 1,400 | 14,300; 30,600 |
| suspicions reported | 46 | 2,360 |

The first guess was packet loss in the tunnels, whose socket buffers did overflow. The counter of repaired losses ruled
that out: almost every retransmission was of a segment that was only late.

## Causes and fixes

1. **Round-trip samples could not see the delay.** An acknowledgment echoes the newest transmission, so a neighbor that
   was 500 ms behind still gave a sample of a few milliseconds. Timeouts now have a node-wide floor that follows the time
   which needlessly retransmitted segments really took.
2. **Each late segment started a search for a detour**, at up to 100 probes a second per node, and each probe costs four
   datagrams and a key agreement. The budget now shrinks with the cluster's size, to one a second.
3. **Suspicions had no budget.** At 150,000 peers the same rate per peer would be 230,000 a second (extrapolated).
4. **A call was repeated every second, and each repeat made the primary multicast the message again.** Repeats now back
   off, and their answer carries the destinations, so only the sender fans out, once.

The four went in together, with a change that serves directory downloads before admission, so their separate gains were not
measured. The table is one run of each version; group creation was also less concurrent in the second.

| sends/s offered | before: acknowledged, datagrams per send | after |
|---|---|---|
| 1,000 | 97.8%, 171 | 100%, 29 |
| 2,000 | 68%, 92 | 100%, 29 |
| 3,000 | 41%, 120 | 100%, 24 |

The first run also ended with 12 of 1.28 million deliveries missing after its 30 s drain, while it was still collapsed. It
was not checked whether they would have arrived later. No run since has missed one.

## At 100 machines

One of the 100 machines was starved by its host. Its 150 peers were marked down and came back about 85 times each in five
minutes, 45 times a second in all, and every other peer applied each change. A peer that is marked down again within a
minute now waits before it returns, for up to 30 s in a large cluster. That fix has a unit test and has not met such a
machine again.
